"""No output says that a promise held unless the run tested it, and each names what it came from."""

import hashlib
import json
import re
import xml.etree.ElementTree as xml

import pytest


@pytest.fixture(scope="module")
def inputs(root):
    return lambda *names: [root / f"tests/verdicts/{name}.toml" for name in names]


def summary_of(folder):
    return json.loads((folder / "summary.json").read_text())


def outcomes(file):
    return {case.get("name"): [child.tag for child in case] for case in xml.parse(file).iter("testcase")}


def properties(file):
    return {one.get("name"): one.get("value") for one in xml.parse(file).iter("property")}


def sha256(file):
    return hashlib.sha256(file.read_bytes()).hexdigest()


@pytest.mark.parametrize("command", [["run"], ["fleet", "--vehicles", 2]])
def test_deadlines_that_were_never_judged_did_not_hold(kestrel, inputs, tmp_path, command):
    arguments = [*command, *inputs("lander", "noisy"), "--duration", 0.3, "--junit", tmp_path / "r.xml"]
    result = kestrel(*arguments, "--out", tmp_path / "plain")
    summary = summary_of(tmp_path / "plain")
    assert (summary["promises"]["timeliness"]["verdict"], summary["share_judged"]) == ("not judged", 0)
    assert "judged for 0.0% of the messages" in result.stdout and "All promises held" not in result.stdout
    assert outcomes(tmp_path / "r.xml")["timeliness"] == ["skipped"]
    assert properties(tmp_path / "r.xml")["share_judged"] == "0.0"

    gated = kestrel(*arguments, "--out", tmp_path / "gated", "--min-judged", 0.01, status=1)
    assert "too little was judged" in gated.stderr
    assert outcomes(tmp_path / "r.xml")["share_judged"] == ["failure"]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_omissions_just_before_time_zero_count_against_the_bound(kestrel, inputs, tmp_path, seed):
    noise = '{kind = "noise", frame_error_rate = 0.35, at_power_on = true}'
    (tmp_path / "noise.toml").write_text(f"duration_s = 0.05\nseed = {seed}\nfault = [{noise}]")
    run = "run", *inputs("lander"), "--out", tmp_path / "run"
    kestrel(*run, tmp_path / "noise.toml")
    assert summary_of(tmp_path / "run")["share_judged"] == 0
    assert "in the scenario file" in kestrel(*run, "--inject", noise, status=2).stderr


def test_the_gate_is_met_at_the_share_itself(kestrel, six, tmp_path):
    kestrel(
        "run",
        six,
        "--duration",
        0.1,
        "--min-judged",
        1,
        "--junit",
        tmp_path / "r.xml",
        "--out",
        tmp_path / "r",
    )
    assert outcomes(tmp_path / "r.xml")["share_judged"] == []
    assert "from 0 to 1" in kestrel("check", tmp_path / "r", "--min-judged", 90, status=2).stderr


def test_a_campaign_without_monitors_judges_no_deadline(kestrel, six, tmp_path):
    options = ["--seeds", 2, "--kinds", "surge", "--no-monitor", "--out", tmp_path / "c"]
    assert (
        "Not judged in any run: membership, recovery, timeliness."
        in kestrel("campaign", six, *options).stdout
    )
    summary = summary_of(tmp_path / "c")
    assert (summary["promises"]["timeliness"]["verdict"], summary["share_judged"]) == ("not judged", 0)
    assert [summary[count] for count in ("group_restarts", "exclusions", "misled")] == [0, 0, 0]
    kestrel("merge", tmp_path / "c", "--min-judged", 0.5, "--junit", tmp_path / "c.xml", status=1)
    cases = outcomes(tmp_path / "c.xml")
    assert (cases["timeliness"], cases["order"], cases["share_judged"]) == (["skipped"], [], ["failure"])


def test_a_run_without_messages_tests_none_of_their_promises(kestrel, six, tmp_path):
    view = {"ev": "view", "t": 0, "node": "fc-a", "life": 1, "pos": 0, "members": ["fc-a"]}
    (tmp_path / "history.jsonl").write_text(json.dumps(view))
    files = "--history", tmp_path / "history.jsonl", "--vehicle", six
    summary = json.loads(kestrel("check", *files, "--json").stdout)
    assert {promise["verdict"] for promise in summary["promises"].values()} == {"not judged"}
    kestrel("check", *files, "--min-judged", 0.5, status=1)


def test_a_node_that_stays_bus_off_leaves_deadlines_judged(kestrel, inputs, failures_of, tmp_path):
    """Its attempts are omissions only until it is removed, and deadlines hold 500 ms later."""
    result = kestrel("run", *inputs("lander", "bus-off"), "--out", tmp_path, status=None)
    summary = summary_of(tmp_path)
    assert summary["share_within_bound"] > 0.98 and summary["share_judged"] > (2 - 0.5 - 0.04) / 2
    assert not failures_of(result, tmp_path)


def test_a_breach_after_a_restart_past_the_limit_names_it(kestrel, inputs, tmp_path):
    kestrel("run", *inputs("three-computers", "restart-past-a-limit"), "--out", tmp_path / "run", status=None)
    assert summary_of(tmp_path / "run")["group_restarts"] >= 1
    # Whatever positions the new era was given, these are below the old one's.
    history = [json.loads(line) for line in kestrel("history", tmp_path / "run").stdout.splitlines()]
    era = next(line["pos"] for line in history if line["ev"] == "view" and line["t"] > 553_000)
    for line in history:
        if "pos" in line and not era <= line["pos"] < era + len(history):
            line["pos"] += 2**50
    (tmp_path / "h.jsonl").write_text("".join(json.dumps(line) + "\n" for line in history))
    verdict = kestrel("check", tmp_path / "run", "--history", tmp_path / "h.jsonl", status=1).stdout
    assert "more than f computers missing or on an old disk" in verdict.splitlines()[-1]


@pytest.mark.parametrize("start_ms", [101.7, 102.45, 103.2])
def test_nobody_is_excluded_when_one_bus_dies_as_the_other_comes_back(kestrel, root, tmp_path, start_ms):
    """Every node has a working bus throughout, so every node is correct."""
    jam = f'{{kind = "bus_down", bus = "b", stuck = "dominant", at_ms = {start_ms}, for_ms = 10}}'
    cut = f'{{kind = "bus_down", bus = "a", at_ms = {start_ms + 10}}}'
    options = ["--inject", f"{jam}, {cut}", "--seed", 2, "--duration", 0.4, "--out", tmp_path]
    kestrel("run", root / "vehicles/kestrel-9.toml", *options)
    assert summary_of(tmp_path)["exclusions"] == 0


def test_each_scenario_protocol_and_seed_has_a_class_name_of_its_own(kestrel, six, tmp_path):
    for folder in "ab":
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "scenario.toml").write_text("duration_s = 0.05")
    names = []
    one = "a/scenario.toml"
    for options in (
        [one],
        ["b/scenario.toml"],
        [one, "--seed", 9],
        [one, "--protocol", "totcan"],
        [tmp_path / one],
    ):
        kestrel("run", six, *options, "--in-process", "--out", "run", "--junit", "r.xml", cwd=tmp_path)
        names += {case.get("classname") for case in xml.parse(tmp_path / "r.xml").iter("testcase")}
    assert len(set(names[:4])) == 4 and names[4:] == names[:1]


def test_every_result_names_its_version_and_inputs(kestrel, inputs, tmp_path):
    vehicle, scenario = inputs("lander", "bus-off")
    version = kestrel("--version").stdout.split()[1]
    kestrel(
        "run", vehicle, scenario, "--duration", 0.05, "--out", tmp_path / "r", "--junit", tmp_path / "r.xml"
    )
    kestrel("campaign", vehicle, "--seeds", 1, "--no-shrink", "--out", tmp_path / "c", status=None)
    analysis = json.loads(kestrel("analyze", vehicle, "--json", status=None).stdout)
    checked = json.loads(kestrel("check", tmp_path / "r", "--json").stdout)
    both = [vehicle, scenario]
    for result, files in [
        (summary_of(tmp_path / "r"), both),
        (checked, both),
        (analysis, [vehicle]),
        (summary_of(tmp_path / "c"), [vehicle]),
    ]:
        assert result["version"] == version
        assert [one["sha256"] for one in result["inputs"]] == [sha256(file) for file in files]
    assert {version, sha256(vehicle), sha256(scenario)} <= set(properties(tmp_path / "r.xml").values())


@pytest.mark.parametrize("command", [["run"], ["campaign", "--proof", "--seeds", 1]], ids=["run", "campaign"])
def test_programs_are_hashed_where_they_are_found(kestrel, root, binary, environment, tmp_path, command):
    vehicle, program = root / "examples/closed_loop/vehicle.toml", binary.parent / "closed-loop"
    kestrel(*command, vehicle, "--duration", 0.05, "--out", tmp_path, env=environment)
    expected = {"role": "program", "file": str(program), "sha256": sha256(program)}
    assert expected in summary_of(tmp_path)["inputs"]


def test_shards_of_another_release_are_refused_by_name(kestrel, six, tmp_path):
    kestrel("campaign", six, "--proof", "--seeds", 1, "--out", tmp_path)
    ledger = tmp_path / "shard-1-of-1.jsonl"
    without_sums = re.sub(r',"sum":"\w+"', "", ledger.read_text())  # as earlier releases wrote it
    ledger.write_text(without_sums.replace('"vehicle_sha256"', '"older"'))
    assert "from another release" in kestrel("merge", tmp_path, status=2).stderr


def test_noise_from_time_zero_costs_no_deadline_before_it_passes_the_bound(simulate, inputs):
    noise = '{kind = "noise", frame_error_rate = 0.35}'
    simulate(*inputs("lander"), "--inject", noise, "--duration", 0.3)


def test_a_slow_start_without_faults_excuses_no_deadline(kestrel, root, tmp_path):
    """Every message misses its deadline, and the first view may leave out two of the five computers."""
    vehicle = root / "tests/verdicts/slow-start.toml"
    kestrel("run", vehicle, "--duration", 0.3, "--in-process", "--out", tmp_path / "run", status=1)
    assert "breaks a promise" in kestrel("adversary", vehicle, "--climbs", 4, "--steps", 40, status=1).stderr


def test_a_search_that_judged_nothing_does_not_pass(kestrel, six, tmp_path):
    vehicle = tmp_path / "bare.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\nmonitor = false\n")
    assert "nothing was judged" in kestrel("adversary", vehicle, "--climbs", 1, "--steps", 5, status=2).stderr


BASELINE_FAULTS = {
    "resent": 'kind = "last_bit", bus = "a"',
    "lost": 'kind = "last_bit", bus = "a", crash_sender = true, restart_after_ms = 20',
    "paused": 'kind = "pause", node = "any", for_ms = 3',
    "cut": 'kind = "link_down", node = "any", bus = "a", for_ms = 2',
    "split": 'kind = "split", side = ["fc-c", "camera"], bus = "a", for_ms = 14',
}


@pytest.mark.parametrize("protocol", ["native", "edcan", "relcan", "totcan"])
@pytest.mark.parametrize("fault", BASELINE_FAULTS)
def test_a_baseline_has_the_same_breaches_if_its_payloads_are_all_alike(
    kestrel, history_of, six, tmp_path, protocol, fault
):
    options = "--inject", f"{{{BASELINE_FAULTS[fault]}, at_ms = 50, every_ms = 37.3}}", "--protocol", protocol
    kestrel("run", six, *options, "--duration", 0.6, "--in-process", "--out", tmp_path / "run", status=None)
    told_apart = summary_of(tmp_path / "run")
    lines = history_of(tmp_path / "run")
    alike = (line | {"data": "0" * len(line["data"])} if "data" in line else line for line in lines)
    (tmp_path / "alike.jsonl").write_text("".join(json.dumps(line) + "\n" for line in alike))
    check = kestrel("check", tmp_path / "run", "--history", tmp_path / "alike.jsonl", "--json", status=None)
    for name in "agreement", "order":
        assert (
            json.loads(check.stdout)["promises"][name]["breaches"] == told_apart["promises"][name]["breaches"]
        )
