import subprocess
from pathlib import Path


def test_rules_are_valid(pytestconfig):
    rules_path = pytestconfig.rootpath / "deploy" / "alerts.yml"
    assert subprocess.call(["promtool", "check", "rules", "--lint-fatal", rules_path]) == 0


def test_alerts_fire_only_for_a_failing_region():
    scenarios_path = Path(__file__).with_name("alert_scenarios.yml")
    assert subprocess.call(["promtool", "test", "rules", scenarios_path]) == 0
