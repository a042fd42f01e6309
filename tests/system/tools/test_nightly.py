"""A campaign over a scenario, with the plant's values varied, and compared with an earlier one."""

import shlex
import subprocess
import sys
import tomllib

import pytest
from runs import summary_of

VEHICLE = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 10}]
plant = {program = ["./body.py"], step_ms = 10, inputs = ["inertia", "drag", "target"], outputs = ["angle"]}
"""
SCENARIO = """
duration_s = 0.1
fault = [{kind = "bus_down", bus = "b", at_ms = 7, for_ms = 3}]
force = [{value = "target", to = 5, at_ms = 30}, {value = "inertia", to = 1, at_ms = 50}]
"""
BODY = """
import os, kestrel
class Body(kestrel.Plant):
    seen = None
    def on_step(self, span_ns):
        now = self.host.read("inertia"), self.host.read("target")
        if now != self.seen:
            print(*now, file=open(os.environ.get("SEEN", os.devnull), "a"))
            self.seen = now
        self.host.check(eval(os.environ["STABLE"], {"inertia": now[0]}) or not now[1], "it tumbles")
kestrel.run(Body())
"""
VARY = "--vary", "inertia=0.9..1.1"


@pytest.fixture
def campaign(kestrel, environment, tmp_path):
    for name, text in (
        ("sat.toml", VEHICLE),
        ("slew.toml", SCENARIO),
        ("body.py", f"#!{sys.executable}{BODY}"),
    ):
        (tmp_path / name).write_text(text)
    (tmp_path / "body.py").chmod(0o755)

    def run(*options, stable="True", status=None):
        (tmp_path / "seen").write_text("")
        variables = environment | {"STABLE": stable, "SEEN": str(tmp_path / "seen")}
        return kestrel(
            "campaign", "sat.toml", "slew.toml", *options, cwd=tmp_path, env=variables, status=status
        )

    return run


def inertias(campaign, tmp_path, *options):
    campaign(*options, *VARY, "--no-random-faults", "--jobs", 1, status=0)
    seen = [tuple(map(float, line.split())) for line in (tmp_path / "seen").read_text().splitlines()]
    drawn = [inertia for inertia, _ in seen[::3]]
    assert seen == [step for inertia in drawn for step in ((inertia, 0), (inertia, 5), (1, 5))]
    return drawn


def test_each_seed_has_its_own_value_from_the_first_step_whatever_else_is_varied(campaign, tmp_path):
    drawn = inertias(campaign, tmp_path, "--seeds", 20)
    assert len(set(drawn)) == 20 and 0.9 <= min(drawn) < 0.95 and 1.05 < max(drawn) <= 1.1
    assert inertias(campaign, tmp_path, "--seed", 7, "--seeds", 2, "--vary", "drag=-1e-3..2") == drawn[6:8]


@pytest.mark.parametrize("faults", [[], ["--within-bound"]], ids=str)
def test_random_faults_are_added_to_the_scenario_and_a_failure_replays(
    campaign, kestrel, environment, tmp_path, faults
):
    options = "--seeds", 3, "--examples", 3, "--duration", 0.5, "--no-shrink", "--out", "out"
    report = campaign(*VARY, *faults, *options, stable="False", status=1).stdout
    summary = summary_of(tmp_path / "out")
    examples = summary["failures"]["program/assertion"]["examples"]
    assert len(examples) == 3 and "scenario" in {one["role"] for one in summary["inputs"]}
    assert max(example["faults"] for example in examples) > 1
    for example in examples:
        saved = tomllib.loads((tmp_path / "out" / example["folder"] / "scenario.toml").read_text())
        assert (saved["duration_s"], saved["fault"][0]["at_ms"]) == (0.5, 7)
        assert [force["to"] for force in saved["force"]] == [example["varied"]["inertia"], 5, 1]
        assert f"inertia = {example['varied']['inertia']:g}\n" in report
    replay = next(line for line in report.splitlines() if "kestrel run out/failures/program" in line)
    result = kestrel(*shlex.split(replay)[1:], cwd=tmp_path, env=environment | {"STABLE": "False"}, status=1)
    assert "it tumbles" in result.stdout


def numbers_in(ranges):
    ends = [list(map(int, one.split("-"))) for one in ranges.split()]
    return [number for one in ends for number in range(one[0], one[-1] + 1)]


def test_a_baseline_tells_new_failures_from_old_and_cured_ones(campaign, kestrel, tmp_path):
    drawn = dict(enumerate(inertias(campaign, tmp_path, "--seeds", 16), 1))
    night = *VARY, "--no-random-faults", "--no-shrink", "--seeds", 12, "--examples", 1

    def compare(out, baseline, *options, stable):
        report = campaign(
            *night, *options, "--out", out, "--baseline", baseline, stable=stable, status=1
        ).stdout
        return summary_of(tmp_path / out)["baseline"], report

    campaign(*night, "--out", "monday", status=0)
    assert summary_of(tmp_path / "monday")["plan"]["duration_ns"] == 100_000_000, "the scenario's"
    found, report = compare("monday", "monday", stable="inertia > 0.97")
    assert found["new_checks"] == ["program/assertion"] and report.index("NEW ") < report.index("BROKEN")
    found, _ = compare("tuesday", "monday/summary.json", "--seed", 3, stable="inertia < 1.03")
    both = range(3, 13)
    assert (found["same_runs"], found["new_checks"]) == (10, [])
    assert numbers_in(found["new"]["program/assertion"]) == [seed for seed in both if drawn[seed] > 1.03]
    assert numbers_in(found["cured"]["program/assertion"]) == [seed for seed in both if drawn[seed] < 0.97]
    kestrel(
        "merge", "tuesday", "--examples", 0, "--baseline", "monday", "--out", "merged", cwd=tmp_path, status=1
    )
    assert summary_of(tmp_path / "merged")["baseline"] == found
    # The example is of a new failure, although an older one has a lower seed.
    campaign(*night, "--out", "monday", stable=f"inertia != {drawn[1]}", status=1)
    assert "program-assertion-seed-2/" in compare("wednesday", "monday", stable="False")[1]
    # With other options, the same seed is another run.
    found, _ = compare("thursday", "monday", "--duration", 0.09, stable="False")
    assert found == {"same_runs": 0, "new_failed_runs": 0, "new_checks": [], "new": {}, "cured": {}}


@pytest.mark.parametrize(
    "options, cause",
    [
        *(
            (f"--vary inertia{bad}", "takes NAME=LOW..HIGH")
            for bad in ("", "=1", "=2..1", "=0...5", "=..1", "=0..inf")
        ),
        ("--vary angle=0..1", "not among the inputs"),
        ("--vary drag=0..1,drag=0..2", "twice"),
        ("--no-random-faults --kinds crash", "takes no --kinds"),
        ("--baseline sat.toml", "is not a campaign's summary"),
        ("--baseline .", "summary.json: No such file"),
    ],
)
def test_bad_options_are_refused_with_their_cause(campaign, options, cause):
    assert cause in campaign(*options.split(), status=2).stderr


def test_the_shipped_job_compares_each_night_with_the_last(campaign, root, environment, tmp_path):
    job = (root / "examples/ci/nightly.gitlab-ci.yml").read_text()
    lines = job.partition("\n  script:\n")[2].partition("\n  artifacts:")[0].splitlines()
    script = "\n".join(line.strip().removeprefix("- ") for line in lines)

    def night(stable):
        variables = environment | {"STABLE": stable, "SEEDS": "2"}
        result = subprocess.run(
            ["sh", "-ec", script], cwd=tmp_path, env=variables, capture_output=True, text=True
        )
        return result.returncode, summary_of(tmp_path / "nightly").get("baseline", {}).get("new_failed_runs")

    assert [night(stable) for stable in ("True", "False", "False")] == [(0, None), (1, 2), (1, 0)]
