"""A breach of a known kind is named, and the run still fails."""

from runs import summary_of
from sketches import fault, write_scenario

LIMIT = "accept-after-a-long-absence"
VEHICLE = """
bitrate = 1_000_000
bound = {crashes = 1}
classes = {control = 20}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "flood", sender = "a", class = "control", bytes = 8, period_ms = 0.4}]
"""


def test_a_breach_is_labelled_by_its_mechanism(kestrel, tmp_path):
    (vehicle := tmp_path / "vehicle.toml").write_text(VEHICLE)
    away = fault("link_down", 100, node="c", bus="both", for_ms=300)
    scenario = write_scenario(tmp_path, 0.5, fault("disk_full", 100, node="b"), away)
    said = kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", status=1).stdout
    assert f"known issue {LIMIT}, in which no design could keep the promise" in said
    first = summary_of(tmp_path / "run")["promises"]["timeliness"]["first"]
    labels = [one["known_issue"] for one in first if one["check"] == "accept-time"]
    assert (labels[0]["id"], labels[0]["limit"]) == (LIMIT, True)
    assert LIMIT in kestrel("check", tmp_path / "run", status=1).stdout
    kestrel("report", tmp_path / "run", status=None)
    assert LIMIT in (tmp_path / "run/report.html").read_text()

    options = "--no-random-faults", "--no-shrink", "--seeds", 2, "--jobs", 1, "--out", tmp_path / "campaign"
    assert f"the known issue {LIMIT}" in kestrel("campaign", vehicle, scenario, *options, status=1).stdout
    known = summary_of(tmp_path / "campaign")["failures"]["timeliness/accept-time"]["known_issues"]
    assert list(known) == [LIMIT] and known[LIMIT]["count"] == 2


def test_an_issue_is_found_by_what_a_run_or_a_campaign_prints(kestrel):
    assert kestrel("issue", LIMIT).stdout.startswith(f"{LIMIT} (a limit that no design removes)\n")
    for name in "timeliness/accept-time", "recovery/accept-time", "[accept-time]":
        said = kestrel("issue", name).stdout
        assert LIMIT in said and "accept-with-slow-disks (a bug)" in said and "slow-rejoin" not in said
    assert "no known issue" in kestrel("issue", "order/total-order", status=2).stderr
