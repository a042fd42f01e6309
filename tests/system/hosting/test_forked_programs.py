"""Many nodes of one Python script start as forks of two of them, and behave as if each had started afresh."""

import json
import re
import sys

import pytest
from runs import summary_of

SENSORS = [f"s{number}" for number in range(8)]
BODY = """
import kestrel
class Node(kestrel.Application):
    def on_start(self):
        facts = dict(argv=sys.argv[1:], name=os.environ["KESTREL_NODE"], draw=random.random(), hash=hash("x"))
        print(json.dumps(facts | dict(version=1, own_group=os.getpgid(0) == os.getpid())))
        self.node.set_timer(5 * kestrel.MS)
    def on_timer(self):
        {on_timer}
kestrel.run(Node())
"""


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    """Gives what each life of each sensor printed as it started. The last sensor is restarted once."""

    def run(before="", on_timer="pass", status=0):
        script, vehicle, scenario = (tmp_path / name for name in ("node.py", "vehicle.toml", "crash.toml"))
        script.write_text(
            f"#!{sys.executable}\nimport json, os, random, sys\n{before}" + BODY.format(on_timer=on_timer)
        )
        script.chmod(0o755)
        vehicle.write_text(
            'name = "many"\nbitrate = 1_000_000\n[classes]\nslow = 50\n'
            + '[[node]]\nname = "fc"\nrole = "computer"\n'
            + "".join(
                f'[[node]]\nname = "{name}"\nprogram = ["{script}", "{name}", ""]\n' for name in SENSORS
            )
            + "[bound]\ncrashes = 0\n"
        )
        scenario.write_text(
            'duration_s = 0.05\nfault = [{kind = "crash", node = "s7", at_ms = 20, restart_after_ms = 5}]'
        )
        salted = environment | {"PYTHONHASHSEED": "random"}
        kestrel("run", vehicle, scenario, "--out", tmp_path / "run", env=salted, status=status)
        logs = [(tmp_path / f"run/logs/{name}.log").read_text() for name in SENSORS]
        return [json.loads(line) for log in logs for line in re.findall(r"life \d out: (.*)", log)]

    return run


def seeds(lives):
    return len({life["hash"] for life in lives})


def test_each_fork_has_its_own_arguments_output_and_random_numbers(fly):
    # A launcher that has waited long for a fork starts the rest afresh, as it may on a stalled machine.
    for _ in range(5):
        lives = fly()
        assert [(life["name"], life["argv"]) for life in lives] == [(n, [n, ""]) for n in [*SENSORS, "s7"]]
        assert len({life["draw"] for life in lives}) == 9 and all(life["own_group"] for life in lives)
        if seeds(lives) == 2:
            return
    pytest.fail("the nodes were never forked")


@pytest.mark.parametrize("before", ["began = os.getpid()", "import own", "import colorsys"])
def test_a_script_that_has_run_code_of_its_own_is_not_forked(fly, tmp_path, before):
    for module in "own", "colorsys":
        (tmp_path / f"{module}.py").touch()
    assert seeds(fly(before)) == 9


def test_a_restart_takes_a_script_that_has_changed(fly):
    rewrite = (
        'text = open(__file__).read().replace("version=" + "1", "version=2"); open(__file__, "w").write(text)'
    )
    lives = fly(on_timer=f'if self.node.name == "s0": {rewrite}')
    assert [life["version"] for life in lives] == [1] * 8 + [2]


def test_a_fork_that_exits_has_failed(fly, tmp_path):
    fly(on_timer='if self.node.name == "s5": os._exit(7)', status=1)
    (failure,) = summary_of(tmp_path / "run")["program_failures"]
    assert failure["node"] == "s5" and "status 7" in json.dumps(failure)
