"""Campaigns as a gate: whose failure it is, which faults are drawn, and overloaded vehicles."""

import json
import re
import subprocess

import pytest
from junitparser import Failure, JUnitXml
from runs import summary_of

ROOMY = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 50}]
"""
NO_CRASHES = ROOMY.replace("crashes = 1", "crashes = 0")
PROOF = 'proof = {omissions = 1, crashes = 1, faults = "crashes"}\n'


def failed_cases(file):
    cases = [case for suite in JUnitXml.fromfile(str(file)) for case in suite]
    return {case.name for case in cases if any(type(one) is Failure for one in case.result)}


@pytest.fixture
def campaign(kestrel, tmp_path):
    def run(*options, status=None, **more):
        kestrel("campaign", *options, "--no-shrink", "--out", tmp_path / "out", status=status, **more)
        return summary_of(tmp_path / "out")

    return run


@pytest.mark.parametrize("check", ["True", "False"])
def test_a_programs_failures_are_apart_from_the_vehicles(campaign, heater, environment, tmp_path, check):
    vehicle = heater(f"def on_view(self, view): self.node.check({check}, 'wrong')")
    vehicle.write_text(vehicle.read_text().replace("control = 10", "control = 0.1"))
    files = "--junit", tmp_path / "all.xml", "--junit-programs", tmp_path / "programs.xml"
    options = "--seeds", 2, "--duration", 0.3, "--within-bound", "--kinds", "bus_down"
    found = campaign(vehicle, *options, *files, env=environment, status=1)
    blamed = set() if check == "True" else {"program"}
    counts = {source: runs["count"] for source, runs in found["failed_by_source"].items()}
    assert counts == {"programs": 2 * len(blamed), "protocol_or_vehicle": 2, "simulator": 0}
    assert found["programs_passed"] == (not blamed)
    assert failed_cases(tmp_path / "all.xml") == blamed | {"timeliness"}
    assert failed_cases(tmp_path / "programs.xml") == blamed


@pytest.mark.parametrize("program, status", [("computer", 0), ("forgetful-computer", 1)])
def test_the_documented_gate_stops_the_planted_bug_alone(root, environment, tmp_path, program, status):
    text = (root / "examples/closed_loop/vehicle.toml").read_text()
    (tmp_path / "planted.toml").write_text(text.replace('"computer"]', f'"{program}"]'))
    gate = (root / "docs/campaigns.md").read_text().partition("### Gating CI")[2].split("```")[1]
    script = gate.removeprefix("sh").replace("--seeds", "--no-shrink --seeds")
    result = subprocess.run(
        ["sh", "-ec", script], cwd=tmp_path, env=environment, capture_output=True, text=True
    )
    assert result.returncode == status, result.stdout + result.stderr
    assert failed_cases(tmp_path / "programs.xml") == ({"program"} if status else set())


def test_programs_have_not_passed_while_a_shard_is_missing(kestrel, heater, environment, tmp_path):
    options = heater("pass"), "--seeds", 2, "--duration", 0.05, "--out", tmp_path / "out", "--shard"
    for shard, passed in ("1/2", False), ("2/2", True):
        kestrel("campaign", *options, shard, env=environment, status=None)
        kestrel("merge", tmp_path / "out", "--no-shrink", status=None)
        assert summary_of(tmp_path / "out")["programs_passed"] == passed


@pytest.mark.parametrize("kinds", ["pause,split", "disk_corrupt", "last_bit,power_cycle"])
def test_only_the_chosen_kinds_are_drawn(campaign, tmp_path, kinds):
    (tmp_path / "roomy.toml").write_text(ROOMY)
    found = campaign(tmp_path / "roomy.toml", "--seeds", 20, "--kinds", kinds)
    assert set(found["faults"]) == set(kinds.split(",")) and sum(found["faults"].values()) >= 20


def test_runs_within_the_bound_never_leave_it(campaign):
    found = campaign("--within-bound", "--seeds", 40)
    assert (found["runs"], found["runs_beyond_bound"], found["share_within_bound"]) == (40, 0, 1)
    assert {"crash", "pause", "babble", "link_down", "last_bit", "bus_down"} <= set(found["faults"])


def test_runs_inside_a_proof_have_a_column_of_their_own(kestrel, tmp_path):
    (tmp_path / "roomy.toml").write_text(ROOMY + PROOF)
    report = kestrel("campaign", tmp_path / "roomy.toml", "--proof", "--seeds", 60, "--out", tmp_path / "out")
    assert re.search(r"in \[proof\] +proved +unproved\n +all runs +60 +0 +0\n", report.stdout)
    assert set(summary_of(tmp_path / "out")["faults"]) == {"crash", "flip", "last_bit", "burst", "bus_down"}


@pytest.mark.parametrize(
    "vehicle, options, cause",
    [
        (ROOMY, ["--kinds", "crash,restart"], '"restart" is not one of crash, pause'),
        (
            ROOMY,
            ["--within-bound", "--kinds", "crash,power_cycle"],
            "power_cycle cannot stay inside the bound",
        ),
        (NO_CRASHES, ["--kinds", "burst,disk_corrupt"], "--kinds: disk_corrupt cannot be drawn"),
        (NO_CRASHES, ["--kinds", "sync_fail"], "at f = 0"),
        (ROOMY, ["--within-bound", "--relentless"], "beyond the bound"),
        (ROOMY, ["--proof"], "has no [proof]"),
        (ROOMY + PROOF, ["--proof", "--kinds", "pause"], "pause cannot stay inside the [proof]"),
        (ROOMY.replace("control = 100", "control = 0.1") + PROOF, ["--proof"], "is not proved"),
    ],
)
def test_faults_that_cannot_be_drawn_are_refused(kestrel, tmp_path, vehicle, options, cause):
    (tmp_path / "v.toml").write_text(vehicle)
    assert (
        cause in kestrel("campaign", tmp_path / "v.toml", *options, "--out", tmp_path / "o", status=2).stderr
    )


def unphased(tmp_path, count):
    """Urgent messages of one byte, each of which takes a round of its own."""
    stream = '[[stream]]\nname = "s{}"\nsender = "{}"\nclass = "attitude"\nbytes = 1\nperiod_ms = 4\n'
    slow = '[[stream]]\nname = "bulk"\nsender = "a"\nclass = "control"\nbytes = 8\nperiod_ms = 1\nburst = 3\n'
    head = ROOMY.partition("stream =")[0].replace("{control = 100}", "{attitude = 2, control = 20}")
    vehicle = tmp_path / f"{count}.toml"
    vehicle.write_text(head + slow + "".join(stream.format(n, "abc"[n % 3]) for n in range(count)))
    return vehicle


def test_the_demand_on_one_bus_is_what_a_run_takes(kestrel, root, tmp_path):
    vehicle, scenario = root / "vehicles/kestrel-9.toml", tmp_path / "dead.toml"
    scenario.write_text('duration_s = 1\nfault = [{kind = "bus_down", bus = "b"}]\n')
    run = kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run")
    assert "too much" not in run.stderr
    demand = json.loads(kestrel("analyze", vehicle, "--json", status=None).stdout)["one_bus_demand"]
    # The demand includes the idle time before each reply, which the load does not.
    assert -0.01 < demand - summary_of(tmp_path / "run")["bus_load"]["a"] < 0.06


def test_a_vehicle_that_is_too_much_for_one_bus_is_told_and_still_fails(kestrel, campaign, tmp_path):
    vehicle, words = unphased(tmp_path, 33), "too much for one bus"
    assert words not in kestrel("analyze", unphased(tmp_path, 21), status=None).stdout
    assert words in kestrel("analyze", vehicle, status=1).stdout
    assert words in kestrel("run", vehicle, "--duration", 1, "--out", tmp_path / "run", status=1).stderr
    found = campaign(
        vehicle, "--seeds", 2, "--duration", 1, "--within-bound", "--kinds", "bus_down", status=1
    )
    assert (found["overloaded_runs"], found["failed_overloaded"]["count"], found["failed_runs"]) == (2, 2, 2)


def test_without_a_vehicle_each_seed_takes_one_that_is_proved(campaign):
    found = campaign("--proof", "--protocol", "native", "--seeds", 12, "--duration", 0.3)
    assert found["runs_in_proof"] == 12
