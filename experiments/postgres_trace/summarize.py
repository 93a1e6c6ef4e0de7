"""Adds up the backends' CPU time in a trace of a staged drain, by phase, agent and statement.

Usage: summarize.py TRACE_FILE TENANT_COUNT [STATEMENT_COUNT]
"""

import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

trace_path, tenant_count = Path(sys.argv[1]), int(sys.argv[2])
statement_count = int(sys.argv[3]) if sys.argv[3:] else 25
lines = [line.split(None, 4) for line in trace_path.read_text(errors="replace").splitlines()]
staging_start = min(float(line[0]) for line in lines if "OpenImport" in line[4])
staging_end = max(float(line[0]) for line in lines if "CloseImport" in line[4])
cutover_end = max(float(line[0]) for line in lines if "ActivateImport" in line[4])
milliseconds, call_counts = defaultdict(Counter), defaultdict(Counter)
for start, _, cpu, process, text in lines:
    if staging_start <= float(start) <= cutover_end and "RPC" not in text[:60]:
        group = "staging" if float(start) <= staging_end else "cutovers", process
        key = re.sub(r"[0-9a-f]{32}|(?<=[^a-z])\d+", "N", text.split(": ", 1)[-1])[:140]
        milliseconds[group][key] += float(cpu) / tenant_count
        call_counts[group][key] += 1 / tenant_count
for group, values in sorted(milliseconds.items()):
    if values.total() > 20:
        print(f"{group}: {values.total():.0f} ms in {call_counts[group].total():.0f} calls")
        for key, value in values.most_common(statement_count):
            print(f"{value:6.0f} ms {call_counts[group][key]:6.1f} calls  {key}")
