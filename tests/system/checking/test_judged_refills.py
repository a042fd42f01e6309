"""What the checker says of a refill, held against the disks and the other ways to judge it."""

import json

import disks
import pytest
from judge import disk_alone, judge_folder
from runs import json_lines, summary_of

SWAP = '{{kind = "crash", node = "{}", at_ms = {}, restart_after_ms = 5, disk = "empty"}}'


def scenario(tmp_path, seconds, *faults):
    (tmp_path / "swaps.toml").write_text(f"duration_s = {seconds}\nfault = [{', '.join(faults)}]")
    return tmp_path / "swaps.toml"


def scarce_lines(kestrel, folder):
    lines = json_lines(kestrel("history", folder, "--event", "fault").stdout)
    assert lines == sorted(lines, key=lambda line: line["t"])
    return [(line["t"], line["until"]) for line in lines if line["kind"] == "scarce"]


def test_a_scarce_stretch_is_the_same_however_the_run_is_made_or_judged(kestrel, six, tmp_path):
    swaps = scenario(tmp_path, 0.9, SWAP.format("fc-a", 200), SWAP.format("fc-b", 350))
    found = []
    for name, options in {"processes": [], "eager": ["--in-process", "--eager"]}.items():
        kestrel("run", six, swaps, "--out", tmp_path / name, *options, status=None)
        found.append((scarce_lines(kestrel, tmp_path / name), summary_of(tmp_path / name)["refills"]))
    assert found[0] == found[1]
    run, ([(start, until)], refills) = tmp_path / "eager", found[0]
    assert start == 350_000 and refills["scarce_us"] == pytest.approx(until - start, abs=1)
    assert summary_of(run)["passed_limit"]["t"] == start

    (tmp_path / "history").write_text(kestrel("history", run).stdout)
    for options in [], ["--history", tmp_path / "history"]:
        again = json.loads(kestrel("check", run, "--json", *options, status=None).stdout)
        assert again["judged"] == summary_of(run)["judged"] < 0.9 * again["submitted"]


def test_a_stretch_that_outlasts_the_run_goes_on_after_a_resume(kestrel, six, tmp_path):
    loss = SWAP.replace("restart_after_ms = 5, ", "")
    swaps = scenario(tmp_path, 0.36, loss.format("fc-a", 250), loss.format("fc-b", 350))
    kestrel("run", six, swaps, "--in-process", "--out", tmp_path / "run", status=None)
    [(start, until)] = scarce_lines(kestrel, tmp_path / "run")
    assert until == pytest.approx(summary_of(tmp_path / "run")["simulated_s"] * 1e6, abs=1)
    kestrel("run", six, "--duration", 1.5, "--in-process", "--resume", "--out", tmp_path / "run", status=None)
    [(same_start, later)] = scarce_lines(kestrel, tmp_path / "run")
    assert same_start == start and until < later < until + 1_000_000
    assert summary_of(tmp_path / "run")["refills"]["whole"] == 2


@pytest.mark.parametrize("seconds, whole", [(0.2, 0), (2.2, 1)])
def test_a_disk_is_called_whole_only_if_it_holds_the_log_by_itself(simulate, six, tmp_path, seconds, whole):
    assert simulate(six, scenario(tmp_path, seconds, SWAP.format("fc-a", 100)))["refills"]["whole"] == whole
    positions = [line["pos"] for line in disk_alone(tmp_path / "run", 0)]
    assert positions and (positions == list(range(len(positions)))) == whole

    verdict = judge_folder(tmp_path / "run", six)
    assert not verdict.findings
    disks.check_refills(
        verdict.history, verdict.standing, 0.25, lambda node: verdict.log[9 * (node == "fc-a") :]
    )
    assert [finding.check for finding in verdict.findings] == ["refill-time"] * whole
