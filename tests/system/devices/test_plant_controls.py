"""Fixed steps for any plant, and values that are forced while it runs."""

import pytest
from running import Running, eventually

PLANT = """#!/usr/bin/python3
import kestrel

class Odd(kestrel.Plant):
    odd_steps = 0

    def on_step(self, span_ns):
        self.odd_steps += span_ns != 5_000_000
        self.host.write("odd_steps", self.odd_steps)
        self.host.write("echo", self.host.read("knob"))

kestrel.run(Odd())
"""


@pytest.fixture
def vehicle(six, tmp_path):
    def write(fixed_step):
        (tmp_path / "odd.py").write_text(PLANT)
        (tmp_path / "odd.py").chmod(0o755)
        table = f'program = ["./odd.py"]\nstep_ms = 5\nlog_ms = 5\nfixed_step = {fixed_step}\n'
        values = 'inputs = ["knob"]\noutputs = ["odd_steps", "echo"]\n'
        (tmp_path / "vehicle.toml").write_text(f"{six.read_text()}\n[plant]\n{table}{values}")
        return tmp_path / "vehicle.toml"

    return write


def column(folder, index):
    whole_lines = (folder / "logs/plant.csv").read_text().split("\n")[1:-1]
    return [float(line.split(",")[index]) for line in whole_lines]


@pytest.mark.parametrize(
    "fixed_step, odd_steps, echoes", [("false", 2, [0, 0, 4, 4]), ("true", 0, [0, 0, 0, 4])]
)
def test_a_fixed_step_is_never_cut(kestrel, vehicle, environment, tmp_path, fixed_step, odd_steps, echoes):
    force = '{kind = "force", value = "knob", to = 4, at_ms = 7}'
    options = "--inject", force, "--duration", 0.1, "--in-process", "--out", tmp_path / "run"
    kestrel("run", vehicle(fixed_step), *options, env=environment)
    assert (column(tmp_path / "run", 2)[-1], column(tmp_path / "run", 3)[:4]) == (odd_steps, echoes)


def test_inject_forces_a_value_and_a_replay_repeats_that(kestrel, binary, vehicle, environment, tmp_path):
    folder = tmp_path / "run"
    arguments = "run", vehicle("true"), "--duration", 3600, "--realtime", "--in-process", "--out", folder
    with Running(binary, arguments, folder, tmp_path / "log", environment) as run:
        run.wait_for_view(6)
        assert "knob" in kestrel("inject", folder, "force", "value=nob", status=2).stderr
        for words, echo in [("force value=knob to=0.5", 0.5), ("force value=echo to=-2", -2), ("repair", 0)]:
            kestrel("inject", folder, *words.split())
            eventually(lambda: column(folder, 3)[-1] == echo, words)
        run.interrupt()
    kestrel("replay", folder, "--out", tmp_path / "again", env=environment)
    assert column(tmp_path / "again", 3) == column(folder, 3)
