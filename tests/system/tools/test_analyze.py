"""kestrel analyze and kestrel adversary, as a user meets them."""

import json
import re

import pytest
from breaches import over_limit
from known import HELD_UP, known_breach


def three_messages(path):
    text = 'name = "three"\nbitrate = 125_000\n[bound]\nomissions = 0\nwindow_ms = 10\ncrashes = 0\n'
    text += '[classes]\nfast = 2.5\nslow = 3.25\n[[node]]\nname = "fc"\nrole = "computer"\n'
    for name, kind, period in (("a", "fast", 2.5), ("b", "slow", 3.5), ("c", "slow", 3.5)):
        text += f'[[node]]\nname = "{name}"\nrole = "sensor"\n'
        text += f'[[stream]]\nname = "{name}"\nsender = "{name}"\nclass = "{kind}"\n'
        text += f"bytes = 7\nperiod_ms = {period}\n"
    path.write_text(text)
    return path


def test_plain_can_gives_the_corrected_response_times(kestrel, tmp_path):
    vehicle = three_messages(tmp_path / "three.toml")
    result = json.loads(kestrel("analyze", vehicle, "--protocol", "native", "--json", status=1).stdout)
    assert not result["schedulable"]
    assert [(s["worst_us"], s["deadline_us"]) for s in result["streams"]] == [
        (2000, 2500),
        (3000, 3250),
        (3500, 3250),
    ]
    text = kestrel("analyze", vehicle, "--protocol", "native", status=1).stdout
    assert "first c (3.500 ms against 3.250 ms)" in text and "raise the slow deadline" in text


@pytest.mark.parametrize("protocol", ["kestrel", "native"])
def test_a_vehicle_without_guardians_is_not_proved(kestrel, tmp_path, protocol):
    vehicle = three_messages(tmp_path / "three.toml")
    assert "guardian" not in kestrel("analyze", vehicle, "--protocol", protocol, status=1).stdout
    vehicle.write_text(vehicle.read_text() + "[hardware]\nguardian = false\n")
    assert "guardian" in kestrel("analyze", vehicle, "--protocol", protocol, status=1).stdout


def test_the_published_protocols_are_refused(kestrel, root):
    result = kestrel("analyze", root / "vehicles/kestrel-9.toml", "--protocol", "totcan", status=2)
    assert "no timing analysis for protocol 'totcan'" in result.stderr


def test_run_warns_of_a_vehicle_that_is_not_proved(kestrel, tmp_path):
    vehicle = three_messages(tmp_path / "three.toml")
    result = kestrel("run", vehicle, "--protocol", "native", "--duration", 0.1, "--out", tmp_path / "run")
    assert "not proved" in result.stderr


def test_run_says_what_is_proved_of_kestrel_9(kestrel, root, tmp_path):
    options = ["--in-process", "--duration", 0.01, "--out", tmp_path / "run"]
    warning = kestrel("run", root / "vehicles/kestrel-9.toml", *options).stderr
    assert "still judged by its whole [bound]" in warning
    assert 'deadlines are proved for faults "few-crashes" with k = 2 in 10 ms and f = 2' in warning


def test_an_idle_vehicle_of_four_nodes_is_proved_and_told_what_that_leaves_out(kestrel, tmp_path):
    vehicle = tmp_path / "idle.toml"
    text = "[bound]\ncrashes = 1\n[classes]\ncontrol = 10\n"
    for node in range(4):
        text += f'[[node]]\nname = "n{node}"\nrole = "{"computer" if node else "sensor"}"\n'
    vehicle.write_text(text)
    assert "less than the whole bound" in kestrel("analyze", vehicle).stdout
    assert "two ways" in json.loads(kestrel("analyze", vehicle, "--json").stdout)["faults"]["not_covered"]


def restart_loop(node, at_ms, every_ms):
    times = f"at_ms = {at_ms}, every_ms = {every_ms}, restart_after_ms = 0.01"
    return f'{{kind = "crash", node = "{node}", {times}}}'


OMISSIONS = '{kind = "flip", bus = "a", bit = -3, at_ms = 10, every_ms = 6}'
LOOPS = {
    "snapshots": [restart_loop("sun-1", 100, 25), OMISSIONS],
    "pleas": [restart_loop(f"thruster-{n}", 80 + 21 * n, 5) for n in range(1, 13)],
}


@pytest.mark.parametrize("flood", LOOPS)
def test_nodes_that_keep_restarting_beat_no_bound_of_kestrel_9(kestrel, root, tmp_path, flood):
    vehicle, scenario = root / "vehicles/kestrel-9.toml", tmp_path / "loop.toml"
    scenario.write_text(f"duration_s = 6\nfault = [{', '.join(LOOPS[flood])}]\n")
    kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run")
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert summary["share_judged"] > 0.95 and summary["marks"]["snapshot"] > 60 and summary["late"] == 0
    streams = json.loads(kestrel("analyze", vehicle, "--proof", "--json").stdout)["streams"]
    for name, found_us in summary["max_latency_us"].items():
        assert found_us <= max(stream["worst_us"] for stream in streams if stream["class"] == name)


def test_one_snapshot_is_enough_although_life_signs_pass_meanwhile(kestrel, root, tmp_path):
    scenario = tmp_path / "crash.toml"
    crash = 'kind = "crash"\nnode = "sun-1"\nat_ms = 50\nrestart_after_ms = 30\n'
    scenario.write_text("duration_s = 0.3\n[[fault]]\n" + crash)
    kestrel("run", root / "vehicles/kestrel-9.toml", scenario, "--in-process", "--out", tmp_path / "run")
    marks = json.loads((tmp_path / "run/summary.json").read_text())["marks"]
    assert (marks["snapshot"], marks["mismatch"]) == (1, 0)


def test_vouches_announce_the_disks_of_kestrel_9(kestrel, root, tmp_path):
    options = ["--in-process", "--duration", 1, "--out", tmp_path / "run"]
    kestrel("run", root / "vehicles/kestrel-9.toml", *options)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert summary["accepted"] == summary["submitted"] and summary["load_by_purpose"]["a"]["disk"] < 0.002


@pytest.mark.parametrize("model", [[], ["--proof"]], ids=["whole", "proof"])
def test_the_adversary_prints_a_scenario_that_run_replays(kestrel, root, tmp_path, model):
    vehicle, scenario = root / "vehicles/six-nodes.toml", tmp_path / "worst.toml"
    options = [*model, "--omissions", 1, "--crashes", 0, "--climbs", 2]
    found = kestrel("adversary", vehicle, *options, status=0 if model else None)
    assert "beats a bound" not in found.stderr
    scenario.write_text(found.stdout)
    found_us = float(found.stdout.split()[2])
    kestrel("run", vehicle, scenario, "--out", tmp_path / "run", status=found.returncode)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert abs(summary["max_latency_us"]["attitude"] - found_us) <= 1


@pytest.mark.known_failure("K48: aimed flips beside a burst on one bus", *HELD_UP)
def test_the_adversary_breaks_no_promise_within_the_whole_bound(kestrel, simulate, six, tmp_path):
    options = ["--omissions", 1, "--crashes", 0, "--climbs", 2]
    for seed in range(1, 201):  # about one search in twenty does
        result = kestrel("adversary", six, *options, "--seed", seed, status=None)
        if result.returncode != 0:
            heading, _, scenario = result.stderr.partition("\n")
            assert (
                heading == "This scenario breaks a promise:" and "beats a bound" not in scenario
            ), result.stderr
            (tmp_path / "found.toml").write_text(scenario)
            summary = simulate(six, tmp_path / "found.toml", judged=False)
            with known_breach():
                assert summary["violations"] == 0
            pytest.fail("the scenario that it printed breaks nothing")


def test_an_error_rate_gives_how_often_k_is_exceeded(kestrel, root):
    vehicle = root / "vehicles/kestrel-9.toml"
    result = json.loads(kestrel("analyze", vehicle, "--json", "--error-rate", 1e-4, status=1).stdout)
    assert 0 < result["k_exceeded_per_s"]["two_buses"] < result["k_exceeded_per_s"]["one_bus"] < 1e-3
    assert "--error-rate" in kestrel("analyze", vehicle, "--error-rate", "nan", status=2).stderr


def kestrel_9_without_crashes(root, tmp_path, omissions):
    text = (root / "vehicles/kestrel-9.toml").read_text().replace("crashes = 2", "crashes = 0")
    (tmp_path / "vehicle.toml").write_text(text.replace("omissions = 2", f"omissions = {omissions}"))
    return tmp_path / "vehicle.toml"


def test_every_class_of_kestrel_9_is_proved_without_faults(kestrel, root, tmp_path):
    vehicle = kestrel_9_without_crashes(root, tmp_path, 0)
    result = json.loads(kestrel("analyze", vehicle, "--json", "--one-bus-out").stdout)
    assert max(s["worst_us"] for s in result["streams"] if s["deadline_us"] == 2000) <= 1250


@pytest.mark.over_ceiling(attitude=4_600)
def test_without_faults_kestrel_9_is_proved_on_both_buses_at_1_ms(kestrel, expect_known, root, tmp_path):
    vehicle = kestrel_9_without_crashes(root, tmp_path, 0)
    result = json.loads(kestrel("analyze", vehicle, "--json", status=None).stdout)
    attitude = max(s["worst_us"] for s in result["streams"] if s["deadline_us"] == 2000)
    unproved = over_limit("unproved", int(not result["schedulable"]), 0)
    expect_known("analyze", {"kestrel-9-without-faults": over_limit("attitude", attitude, 1000) | unproved})


def test_one_omission_and_a_dying_bus_cost_kestrel_9_little(kestrel, root, tmp_path):
    vehicle = kestrel_9_without_crashes(root, tmp_path, 1)
    found = kestrel("adversary", vehicle, "--proof", "--climbs", 2, "--steps", 300)
    assert float(found.stdout.split()[2]) < 1400


def test_the_first_dbc_example_is_proved_and_the_adversary_stays_within_its_bound(kestrel, root, tmp_path):
    vehicle = tmp_path / "coolant.toml"
    vehicle.write_text(kestrel("import", root / "examples/signals/coolant.dbc").stdout)
    result = json.loads(kestrel("analyze", vehicle, "--json").stdout)
    assert result["schedulable"]
    found = kestrel("adversary", vehicle, "--climbs", 2, "--steps", 150)
    assert 0 < float(found.stdout.split()[2]) <= max(stream["worst_us"] for stream in result["streams"])


def six_nodes_with(root, tmp_path, proof):
    text = re.sub(r"(?m)^\[proof\].*\n(\w.*\n)*", "", (root / "vehicles/six-nodes.toml").read_text())
    (tmp_path / "vehicle.toml").write_text(f"{text}\n{proof}")
    return tmp_path / "vehicle.toml"


def test_only_options_narrow_the_faults_and_the_output_names_them(kestrel, root, tmp_path):
    vehicle = six_nodes_with(root, tmp_path, '[proof]\nomissions = 0\ncrashes = 0\nfaults = "crashes"\n')
    whole = json.loads(kestrel("analyze", vehicle, "--json", status=1).stdout)["faults"]
    assert (whole["model"], whole["omissions"], whole["crashes"], whole["whole_bound"]) == (
        "all",
        2,
        1,
        False,
    )
    proof = json.loads(kestrel("analyze", vehicle, "--json", "--proof").stdout)
    narrowed = {"model": "crashes", "omissions": 0, "crashes": 0, "not_covered_while_scarce": []}
    assert proof["faults"] == whole | narrowed | {"not_covered": proof["faults"]["not_covered"]}
    spelled_out = ["--faults", "crashes", "--omissions", 0, "--crashes", 0]
    assert json.loads(kestrel("analyze", vehicle, "--json", *spelled_out).stdout) == proof
    named = 'faults "crashes" with k = 1 in 10 ms and f = 0, one bus out'
    options = ["--proof", "--omissions", 1, "--one-bus-out"]
    assert named in kestrel("analyze", vehicle, *options, status=None).stdout
    assert named in kestrel("adversary", vehicle, *options, "--climbs", 1, "--steps", 5).stdout


@pytest.mark.parametrize("command", ["analyze", "adversary"])
@pytest.mark.parametrize(
    "proof, options, cause",
    [
        ("", ["--proof"], "needs a [proof] table"),
        ("", ["--omissions", 3], "from 0 to 2"),
        ("", ["--crashes", -1], "from 0 to 1"),
        ("", ["--faults", "some"], "choose from all, crashes"),
        ("[proof]\ncrashes = 2\n", [], "[proof] must be part of [bound]"),
        ('[proof]\nfaults = "pauses"\n', [], "all, crashes"),
    ],
)
def test_faults_that_are_no_part_of_the_bound_are_refused(
    kestrel, root, tmp_path, command, proof, options, cause
):
    assert cause in kestrel(command, six_nodes_with(root, tmp_path, proof), *options, status=2).stderr


def test_a_proof_changes_nothing_in_a_run_but_its_warning(kestrel, root, tmp_path):
    histories = []
    for name, proof in (
        ("plain", ""),
        ("proved", '[proof]\nomissions = 0\ncrashes = 0\nfaults = "crashes"\n'),
    ):
        vehicle = six_nodes_with(root, tmp_path, proof)
        warning = kestrel("run", vehicle, "--in-process", "--duration", 0.2, "--out", tmp_path / name).stderr
        histories.append(kestrel("history", tmp_path / name).stdout)
    assert histories[0] == histories[1]
    assert 'proved for faults "crashes" with k = 0 in 10 ms and f = 0. Runs are still judged' in warning


def test_the_error_rate_of_a_proof_counts_both_buses_together(kestrel, root):
    def excesses(*options):
        command = ["analyze", root / "vehicles/six-nodes.toml", "--json", "--error-rate", 1e-4, *options]
        return json.loads(kestrel(*command, status=None).stdout)["k_exceeded_per_s"]

    rates = excesses("--faults", "crashes", "--omissions", 1, "--crashes", 0)
    assert rates["two_buses"] == pytest.approx(4 * rates["one_bus"], rel=0.02)
    assert (
        excesses("--faults", "crashes", "--omissions", 0, "--crashes", 0)["one_bus"] > 50 * rates["one_bus"]
    )


def six_nodes_proving(root, tmp_path, k, f):
    return six_nodes_with(root, tmp_path, f'[proof]\nomissions = {k}\ncrashes = {f}\nfaults = "crashes"\n')


def assert_the_adversary_stays_within_bounds(kestrel, vehicle):
    proof = json.loads(kestrel("analyze", vehicle, "--proof", "--json", status=None).stdout)
    attitude = max(stream["worst_us"] for stream in proof["streams"] if stream["deadline_us"] <= 2000)
    targets = [(["--class", "attitude"], attitude), (["--removal"], proof["removal_us"])]
    for target, bound in targets[: 2 if proof["faults"]["crashes"] else 1]:  # else nobody is removed
        found = kestrel("adversary", vehicle, "--proof", *target, "--climbs", 8, "--steps", 15, "--jobs", 2)
        assert 0 < float(found.stdout.split()[2]) <= bound <= 20_000


def test_at_full_rates_the_adversary_stays_within_bounds_for_k_1_and_f_1(kestrel, root, tmp_path):
    assert_the_adversary_stays_within_bounds(kestrel, six_nodes_proving(root, tmp_path, 1, 1))


def follow(advice, text):
    for name, deadline in re.findall(r"raise the (\w+) deadline to (\S+) ms", advice):
        text = re.sub(rf"(?m)^{name} = .*", f"{name} = {deadline}", text)
    for name, period, offset in re.findall(r"([\w.-]+) period_ms = (\S+), offset_ms = ([\d.]+)", advice):
        timing = rf'(name = "{name}"\n(?:.*\n)*?)period_ms = .*'
        text = re.sub(timing, rf"\g<1>period_ms = {period}\noffset_ms = {offset}", text, count=1)
    return text


@pytest.mark.parametrize(
    "spoil, begins",
    [
        (lambda text: text.replace("control = 10", "control = 6"), "raise the control deadline"),
        (
            lambda text: re.sub(r"(?m)^offset_ms.*\n", "", text).replace("attitude = 2", "attitude = 1.8"),
            "release the urgent streams on the beats",
        ),
    ],
)
def test_the_advice_gets_a_vehicle_proved_and_the_adversary_stays_within_its_bounds(
    kestrel, root, tmp_path, spoil, begins
):
    vehicle = six_nodes_proving(root, tmp_path, 2, 1)
    vehicle.write_text(spoil(re.sub(r"(?m)^\[\[chain\]\]\n(\w.*\n)*", "", vehicle.read_text())))
    result = json.loads(kestrel("analyze", vehicle, "--proof", "--json", status=1).stdout)
    assert result["cause"] in [stream["name"] for stream in result["streams"]]
    advice = next(line for line in result["advice"] if line.startswith(begins))
    vehicle.write_text(follow(advice, vehicle.read_text()))
    assert "Schedulable" in kestrel("analyze", vehicle, "--proof").stdout
    assert_the_adversary_stays_within_bounds(kestrel, vehicle)


def test_a_run_measures_a_chain_within_its_bound(kestrel, root, tmp_path):
    vehicle = root / "vehicles/six-nodes.toml"
    (bound,) = json.loads(kestrel("analyze", vehicle, "--proof", "--json").stdout)["chains"]
    kestrel("run", vehicle, "--in-process", "--duration", 0.5, "--out", tmp_path / "run")
    (measured,) = json.loads((tmp_path / "run/summary.json").read_text())["chains"]
    assert 2500 < measured["worst_us"] <= bound["worst_us"] <= bound["deadline_us"]
