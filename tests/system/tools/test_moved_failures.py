"""A campaign's saved failure replays wherever it and the user's checkout have been moved."""

import sys

import pytest
from runs import summary_of

VEHICLE = """
bound = {{crashes = 1}}
classes = {{control = 100}}
node = [{{name = "a", role = "computer"}}, {{name = "b", role = "computer"}},
        {{name = "c", role = "computer"}}, {{name = "gyro", program = {program}}}]
plant = {{program = ["../bin/tank.py"], step_ms = 10}}
"""
GYRO = """
class Gyro(kestrel.Application):
    def on_view(self, view):
        self.node.check(False, "a planted bug")
kestrel.run(Gyro())
"""
TANK = """
class Tank(kestrel.Plant):
    def on_step(self, span_ns):
        pass
kestrel.run(Tank())
"""


@pytest.mark.parametrize("program", [["./gyro.py"], ["gyro.py"], [sys.executable, "fsw/gyro.py"]], ids=str)
def test_a_saved_failure_replays_after_any_move(kestrel, environment, tmp_path, program):
    job, desk, downloads = tmp_path / "job", tmp_path / "my desk", tmp_path / "far/downloads"
    for name, text in ("fsw/gyro.py", GYRO), ("bin/tank.py", TANK):
        (job / name).parent.mkdir(parents=True)
        (job / name).write_text(f"#!{sys.executable}\nimport kestrel\n{text}")
        (job / name).chmod(0o755)
    (job / "fsw/vehicle.toml").write_text(VEHICLE.format(program=program))
    options = "--seeds", 1, "--duration", 0.05, "--kinds", "flip", "--no-shrink", "--out", "nightly"
    kestrel("campaign", "fsw/vehicle.toml", *options, cwd=job, env=environment, status=1)
    saved = summary_of(job / "nightly")["failures"]["program/assertion"]["examples"][0]["folder"]

    def replay(results, cwd, status=1):
        files = results / saved / "vehicle.toml", results / saved / "scenario.toml"
        result = kestrel("run", *files, "--out", tmp_path / "run", cwd=cwd, env=environment, status=status)
        return result.stderr if status == 2 else summary_of(tmp_path / "run")["program_failures"]

    failures = replay(job / "nightly", job)
    assert {failure["error"] for failure in failures} == {"a planted bug"}
    job.rename(desk)
    assert replay(desk / "nightly", desk) == replay(desk / "nightly", tmp_path) == failures
    downloads.parent.mkdir()
    (desk / "nightly").rename(downloads)
    assert replay(downloads, desk) == failures
    assert ".py: No such file" in replay(downloads, tmp_path, status=2)
