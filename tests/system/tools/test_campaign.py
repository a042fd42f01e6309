"""kestrel campaign and kestrel merge."""

import re
import shlex
from pathlib import Path

import pytest
from breaches import failures_in
from known import known_breach
from runs import TIMED, summary_of

SLICE = range(1, 201)


def seeds_of(runs):
    """From a list such as "3 7-9"."""
    spans = [[int(end) for end in span.split("-")] for span in runs.split()]
    return [seed for span in spans for seed in range(span[0], span[-1] + 1)]


@pytest.fixture
def fixed_slice(once, kestrel, tmp_path):
    def run():
        result = kestrel(
            "campaign",
            "--seeds",
            len(SLICE),
            "--no-shrink",
            "--examples",
            len(SLICE),
            "--out",
            tmp_path,
            status=None,
        )
        found = summary_of(tmp_path)
        assert (found["runs"], result.returncode) == (len(SLICE), int(bool(found["failures"])))
        return found | {"folder": str(tmp_path)}

    return once("fixed-slice", run)


@pytest.mark.may_be_known
def test_fixed_slice_has_no_wrong_answer_lost_data_or_crash(fixed_slice):
    assert {check: of for check, of in fixed_slice["failures"].items() if not check.startswith(TIMED)} == {}


@pytest.mark.over_ceiling(accept=410_100)
def test_fixed_slice_breaks_a_timed_promise_only_where_that_is_known(
    fixed_slice, simulate, expect_known, tmp_path
):
    found = {f"seed-{seed}": {} for seed in SLICE}
    for check, failure in fixed_slice["failures"].items():
        assert len(failure["examples"]) == failure["count"]
        for example in failure["examples"]:
            saved = Path(fixed_slice["folder"], example["folder"])
            simulate(saved / "vehicle.toml", saved / "scenario.toml", judged=False)
            found[f"seed-{saved.name.rpartition('-')[2]}"] = failed = failures_in(tmp_path / "run")
            assert check in failed
    expect_known("campaign", found)


@pytest.mark.may_be_known
def test_fixed_slice_takes_every_rare_path(fixed_slice):
    assert [name for name, count in fixed_slice["marks"].items() if count == 0] == ["relay"]  # CANELy's


@pytest.mark.may_be_known
def test_fixed_slice_is_within_the_bound_for_a_fifth_of_its_time(fixed_slice):
    assert fixed_slice["share_within_bound"] > 0.2


@pytest.mark.known_failure("the random faults are too gentle")
def test_fixed_slice_is_beyond_the_bound_for_a_tenth_of_its_time(fixed_slice):
    with known_breach():
        assert fixed_slice["share_within_bound"] < 0.9


def test_slice_of_the_exhaustive_placements(kestrel, tmp_path):
    assert ": 0 of " in kestrel("campaign", "--exhaustive", "--shard", "1234/2500", "--out", tmp_path).stdout


def test_shards_resume_and_merge_into_the_report_of_one_machine(kestrel, tmp_path):
    def campaign(folder, *options, status=0):
        return kestrel(
            "campaign", "--seeds", 9, "--duration", 0.3, "--out", tmp_path / folder, *options, status=status
        )

    whole = campaign("whole").stdout
    campaign("one", "--shard", "1/3")
    campaign("one", "--shard", "2/3")
    assert "missing shard 3/3" in kestrel("merge", tmp_path / "one", status=2).stdout

    campaign("two", "--shard", "3/3", "--jobs", 1)
    ledger = tmp_path / "two/shard-3-of-3.jsonl"
    ledger.write_bytes(ledger.read_bytes()[:-20])
    assert "missing shard 3/3" in kestrel("merge", tmp_path / "one", tmp_path / "two", status=2).stdout
    assert " 1 runs, " in campaign("two", "--shard", "3/3").stderr

    assert kestrel("merge", tmp_path / "one", tmp_path / "two", "--out", tmp_path / "all").stdout == whole
    assert summary_of(tmp_path / "all") == summary_of(tmp_path / "whole")
    assert "another campaign" in campaign("one", "--shard", "3/3", "--seed", 5, status=2).stderr


def test_a_failure_is_shrunk_and_its_command_replays_it(kestrel, tmp_path):
    out = tmp_path / "it's here"
    report = kestrel(
        "campaign", "--protocol", "totcan", "--seeds", 60, "--examples", 1, "--out", out, status=1
    )
    assert summary_of(out)["failures"]["agreement/twice"]["examples"][0]["faults"] <= 3
    replays = [line for line in report.stdout.splitlines() if line.strip().startswith("kestrel run")]
    assert len(replays) == len(summary_of(out)["failures"])
    for replay in replays:
        kestrel(*shlex.split(replay)[1:], status=1)


def test_failures_are_counted_by_check_and_listed_without_shrinking(kestrel, tmp_path):
    def campaign(folder, first, seeds, status=1):
        options = "--protocol", "totcan", "--seed", first, "--seeds", seeds, "--no-shrink", "--examples", 1
        return kestrel("campaign", *options, "--out", tmp_path / folder, status=status)

    assert "shrinking" not in campaign("all", 11, 190).stderr
    found = summary_of(tmp_path / "all")
    broken = found["failures"]["agreement/twice"]
    assert broken["proved"] == {"count": 0, "runs": ""}
    seeds = seeds_of(broken["unproved"]["runs"])
    assert (
        len(seeds)
        == broken["count"]
        <= found["failed_promises"]["agreement"]["count"]
        <= found["failed_runs"]
    )
    campaign("last", seeds[-1], 1)
    (example,) = summary_of(tmp_path / "last")["failures"]["agreement/twice"]["examples"]
    assert example["faults"] == sum(summary_of(tmp_path / "last")["faults"].values())


def test_runs_are_split_by_what_analyze_proves(kestrel, root, tmp_path):
    proved = []
    for deadline_ms in (100, 0.2):
        vehicle = tmp_path / f"{deadline_ms}.toml"
        text = (root / "examples/canely/vehicle.toml").read_text()
        vehicle.write_text(re.sub(r"(?m)^(attitude|control) = .*", rf"\1 = {deadline_ms}", text))
        out = tmp_path / f"out-{deadline_ms}"
        kestrel("campaign", vehicle, "--protocol", "native", "--seeds", 3, "--out", out, status=None)
        proved.append(summary_of(out)["proved_runs"])
    assert proved == [3, 0]


def test_a_new_leader_does_not_spin_while_it_hands_out_its_snapshot(kestrel, tmp_path):
    nodes = "".join(f'[[node]]\nname = "{name}"\nrole = "computer"\n' for name in "abc")
    stream = '[[stream]]\nname = "s"\nsender = "imu"\nclass = "attitude"\nbytes = 1\nperiod_ms = 10\n'
    vehicle = tmp_path / "small.toml"
    vehicle.write_text(f'bound.crashes = 1\nclasses.attitude = 2\n{nodes}[[node]]\nname = "imu"\n{stream}')
    kestrel("run", vehicle, "--duration", 0.1, "--in-process", "--out", tmp_path / "run")
    assert summary_of(tmp_path / "run")["counters"]["wakes"] < 10_000


def test_a_large_class_gets_past_a_long_run_of_fragile_identifiers(kestrel, tmp_path):
    options = "--seeds", 1, "--seed", 101697, "--duration", 0.05, "--no-shrink", "--out", tmp_path
    report = kestrel("campaign", *options, status=None).stdout
    assert " of 1 runs failed" in report and not re.search("BROKEN (program|simulator)", report)


def test_a_relay_that_waits_two_laps_is_not_ordered_again(kestrel, tmp_path):
    report = kestrel(
        "campaign", "--seeds", 1, "--seed", 117396, "--no-shrink", "--out", tmp_path, status=None
    ).stdout
    assert " of 1 runs failed" in report
    assert "BROKEN agreement" not in report and "BROKEN durability" not in report


def test_some_seeds_resume_a_changed_vehicle(kestrel, tmp_path):
    kestrel("campaign", "--seeds", 60, "--duration", 0.1, "--no-shrink", "--out", tmp_path, status=None)
    found = summary_of(tmp_path)
    assert found["faults"]["resumed"] > 0
    assert not [
        group
        for group in found["failures"]
        if group.startswith(("program", "simulator", "agreement", "durab"))
    ]
