"""Draws each server's states, open moves and CPU use over a run. Needs matplotlib."""

import itertools
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch

from benchmarks.rebuild.machine import MachineReport
from benchmarks.rebuild.result import RebuildResult, ServerSample

STATE_COLORS = {"draining": "#fde8c8", "drained": "#dddddd", "rebuilding": "#f3b8b8"}
MARGIN_SECONDS = 2


def _draw_cpu_use(axes: Axes, machines: list[MachineReport], started_at: float) -> None:
    for machine in machines:
        times = np.array([sample.time - started_at for sample in machine.samples])[::4]
        cpu_seconds = np.array([sample.cpu_seconds for sample in machine.samples])[::4]
        percent = 100 * np.diff(cpu_seconds) / np.diff(times) / machine.core_count
        axes.plot(times[1:], percent, color="#555555", linewidth=0.7)
    axes.set(ylim=(0, 105), ylabel="CPU %")


def _draw_moves(axes: Axes, samples: list[ServerSample], started_at: float) -> None:
    for state, group in itertools.groupby(samples, lambda sample: sample.state):
        if state in STATE_COLORS:
            times = [sample.time - started_at for sample in group]
            axes.axvspan(times[0], times[-1], color=STATE_COLORS[state])
    times = [sample.time - started_at for sample in samples]
    axes.step(times, [sample.inbound_move_count for sample in samples], label="inbound moves")
    axes.step(times, [sample.outbound_move_count for sample in samples], label="outbound moves")
    axes.set(ylim=(0, 17), ylabel=samples[0].name)


def write_timeline(result: RebuildResult, path: Path) -> None:
    servers = sorted({sample.name for sample in result.server_samples})
    figure = Figure(figsize=(13, 1.1 * len(servers) + 2), layout="constrained")
    *rows, control_axes = figure.subplots(len(servers) + 1, sharex=True)
    for server, axes in zip(servers, rows, strict=True):
        samples = [sample for sample in result.server_samples if sample.name == server]
        _draw_moves(axes, samples, result.started_at)
        machines = [machine for machine in result.machines if server in machine.servers]
        _draw_cpu_use(axes.twinx(), machines, result.started_at)
    _draw_cpu_use(control_axes, [m for m in result.machines if not m.servers], result.started_at)
    limits = -MARGIN_SECONDS, result.rebuild_seconds + MARGIN_SECONDS
    control_axes.set(xlim=limits, xlabel="seconds", ylabel="control, CPU %")
    states = [Patch(color=color, label=state) for state, color in STATE_COLORS.items()]
    figure.legend(handles=[*rows[0].get_lines(), *states], loc="outside upper center", ncols=5)
    figure.savefig(path, dpi=80)
