"""A verdict is neither a false pass nor a false alarm."""

import json
import shutil

import pytest
from runs import summary_of


def test_a_run_that_kept_its_own_releases_promises_passes_and_resumes(kestrel, root, tmp_path):
    """Two nodes lost opposite buses, and both stayed members, as 0.3 promised."""
    stored = root / "tests/released/0.3.0/two-links"
    run = shutil.copytree(stored / "run", tmp_path / "run")
    promises = json.loads(kestrel("check", run, "--json").stdout)["promises"]
    assert (promises["membership"]["verdict"], promises["durability"]["verdict"]) == ("not judged", "held")
    assert "before 0.4" in promises["membership"]["why"]
    kestrel("run", stored / "vehicle.toml", "--duration", 0.2, "--out", run, "--resume", "--in-process")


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


@pytest.mark.parametrize("node", ["fc-a", "imu"])
def test_a_node_that_crashes_at_a_resumed_runs_first_view_owes_no_rejoin(simulate, six, node):
    simulate(six, "--duration", 0.1)
    simulate(six, "--resume", "--duration", 0.3, "--inject", f'{{kind = "crash", node = "{node}"}}')


def test_a_node_that_is_added_before_the_record_has_any_history_is_no_failed_one(simulate, six, tmp_path):
    simulate(six, "--duration", 0.01)
    record = tmp_path / "run/record.kr"
    whole = record.read_bytes()
    record.write_bytes(whole[: 16 + 80 + int.from_bytes(whole[20:24], "little")])
    larger = tmp_path / "larger.toml"
    larger.write_text(six.read_text() + '\n[[node]]\nname = "sun-sensor"\n')
    simulate(larger, "--resume", "--duration", 0.1, judged=False)
    promises = summary_of(tmp_path / "run")["promises"]
    assert (promises["membership"]["verdict"], promises["recovery"]["breaches"]) == ("held", 0)


@pytest.mark.parametrize("replaced", [True, False])
def test_a_disk_that_was_replaced_by_hand_is_recorded_as_empty(kestrel, history_of, six, tmp_path, replaced):
    """With fc-b missing, the other two then make no quorum."""
    out = tmp_path / "run"
    kestrel("run", six, "--duration", 0.1, "--out", out)
    if replaced:
        shutil.rmtree(out / "disks/node-00")
    down = tmp_path / "down.toml"
    down.write_text('duration_s = 0.5\nfault = [{kind = "crash", node = "fc-b", at_power_on = true}]')
    kestrel("run", six, down, "--resume", "--out", out)
    lines = history_of(out, "--event", "fault")
    emptied = [line["node"] for line in lines if line["kind"] == "restart" and line["disk"] == "empty"]
    assert emptied == (["fc-a"] if replaced else [])
    assert ("# inexact" in summary_of(out)["replay"]) == replaced


def test_a_disk_that_the_scenario_empties_is_recorded_so_only_once(simulate, history_of, six, tmp_path):
    crash = '{{kind = "crash", node = "fc-a", at_ms = {}, restart_after_ms = 1, disk = "{}"}}'.format
    scenario = tmp_path / "twice.toml"
    scenario.write_text(f"duration_s = 0.2\nfault = [{crash(50, 'empty')}, {crash(51.1, 'kept')}]")
    summary = simulate(six, scenario)
    lines = history_of(tmp_path / "run", "--event", "fault")
    assert [line["disk"] for line in lines if line["kind"] == "restart"] == ["empty", "kept"]
    assert "# inexact" not in summary["replay"]


@pytest.mark.parametrize("calls", ["self.node.leave(); {}", "{}; self.node.leave()"], ids=["first", "last"])
@pytest.mark.parametrize("callback", ["on_start(self)", "on_view(self, view)"])
@pytest.mark.parametrize("life", [1, 2])
def test_a_program_may_leave_from_its_first_callbacks(
    kestrel, heater, environment, tmp_path, life, callback, calls
):
    """Its lines keep their order, so its next life is taken for no leaver."""
    submit = "self.node.submit('heater.state', b'x')"
    vehicle = heater(
        f"""
        def {callback}:
            if self.node.life == {life} and not hasattr(self, "asked"):
                self.asked = True
                {calls.format(submit)}
            elif self.node.life > {life}:
                self.node.set_timer(self.node.now_ns + 50 * kestrel.MS)
        def on_timer(self): {submit}
        """
    )
    faults = ['{kind = "crash", node = "heater", at_ms = 20, restart_after_ms = 30}'] * (life - 1)
    faults.append('{kind = "restart", at_ms = 200}')
    (tmp_path / "faults.toml").write_text(f"duration_s = 0.4\nfault = [{', '.join(faults)}]")
    kestrel("run", vehicle, tmp_path / "faults.toml", "--out", tmp_path / "run", env=environment)
    assert summary_of(tmp_path / "run")["accepted"] > 0
