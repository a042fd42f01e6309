"""Ending open-ended faults and restarting dead nodes, and faults that repeat very often."""

import json

import pytest
from judge import judge_folder
from running import Running


@pytest.fixture
def run(kestrel, six, tmp_path):
    """Runs these inline tables on processes. Returns the history, the summary and standard error."""

    def go(*faults, name="run", duration_s=0.8):
        scenario, out = tmp_path / f"{name}.toml", tmp_path / name
        scenario.write_text(
            f"duration_s = {duration_s}\nfault = [{', '.join('{%s}' % one for one in faults)}]"
        )
        errors = kestrel("run", six, scenario, "--out", out, status=None).stderr
        history = [json.loads(line) for line in kestrel("history", out).stdout.splitlines()]
        return history, json.loads((out / "summary.json").read_text()), errors

    return go


def traffic(history):
    return [line for line in history if line["ev"] != "fault"]


def faults(history, *kinds):
    return [line for line in history if line["ev"] == "fault" and line["kind"] in kinds]


@pytest.mark.parametrize(
    "fault",
    [
        'kind = "pause", node = "imu"',
        'kind = "babble", node = "camera"',
        'kind = "link_down", node = "imu"',
        'kind = "bus_off", node = "fc-b"',
        'kind = "bus_down", bus = "both", stuck = "dominant"',
        'kind = "split", side = ["fc-c", "imu"]',
        'kind = "noise", frame_error_rate = 0.6',
        'kind = "surge", class = "attitude", factor = 3',
        'kind = "disk_full", node = "fc-a"',
        'kind = "sync_fail", node = "fc-a"',
    ],
    ids=lambda fault: fault.split('"')[1],
)
def test_a_repair_ends_a_fault_just_as_its_length_would(kestrel, run, six, tmp_path, fault):
    timed, expected, _ = run(f"{fault}, at_ms = 50.3, for_ms = 60", name="timed")
    repaired, found, _ = run(f"{fault}, at_ms = 50.3", 'kind = "repair", at_ms = 110.3')
    assert [(line["t"], line["ends"]) for line in faults(repaired, "repair")] == [
        (110_300, fault.split('"')[1])
    ]
    assert traffic(repaired) == traffic(timed)
    for key in ("share_within_bound", "share_judged", "promises"):
        assert found[key] == expected[key]
    assert judge_folder(tmp_path / "run", six).broken() == judge_folder(tmp_path / "timed", six).broken()

    def share_judged_from_text(name):
        lines = tmp_path / f"{name}.jsonl"
        lines.write_text(kestrel("history", tmp_path / name).stdout)
        checked = kestrel("check", tmp_path / name, "--history", lines, "--json", status=None)
        return json.loads(checked.stdout)["share_judged"]

    assert share_judged_from_text("run") == share_judged_from_text("timed")


def test_a_repair_ends_only_what_it_names(run):
    history, _, errors = run(
        'kind = "link_down", node = "imu", at_ms = 50',
        'kind = "link_down", node = "camera", at_ms = 50',
        'kind = "repair", node = "imu", ends = "pause", at_ms = 100',
        'kind = "repair", node = "imu", bus = "b", at_ms = 150',
    )
    assert "the repair at 0.100 s had no effect" in errors
    assert faults(history, "link_down")[-1] == dict(
        ev="fault", t=150_000, kind="link_down", node="imu", bus="a"
    )
    *_, last = (line["members"] for line in history if line["ev"] == "view")
    assert "imu" in last and "camera" not in last


@pytest.mark.parametrize(
    "kill, remedy, restarted",
    [
        ('kind = "crash", node = "imu"', 'kind = "restart", node = "imu", at_ms = 310', 1),
        (
            'kind = "crash", node = "imu"',
            'kind = "crash", node = "imu", at_ms = 300, restart_after_ms = 10',
            1,
        ),
        (
            'kind = "crash", node = "imu", restart_after_ms = 400',
            'kind = "restart", node = "any", at_ms = 310',
            1,
        ),
        ('kind = "power_cycle"', 'kind = "restart", at_ms = 310', 6),
    ],
)
def test_a_dead_node_is_restarted(run, kill, remedy, restarted):
    history, summary, _ = run(f"{kill}, at_ms = 100", remedy)
    assert [line["t"] for line in faults(history, "restart")] == [310_000] * restarted
    assert any(line["ev"] == "accept" and (line["node"], line["life"]) == ("imu", 2) for line in history)
    assert (summary["violations"], summary["counters"]["faults_without_effect"]) == (0, 0)


def test_inject_repairs_and_restarts_and_says_when_nothing_happened(kestrel, binary, six, tmp_path):
    out = tmp_path / "run"
    with Running(
        binary, ["run", six, "--duration", 3600, "--realtime", "--out", out], out, tmp_path / "log"
    ) as live:
        live.wait_for_view(6)
        for fault, remedy in [("crash", "restart"), ("pause", "repair")]:
            assert "had no effect" in kestrel("inject", out, remedy, "node=imu").stdout
            kestrel("inject", out, fault, "node=imu")
            live.wait_for_view(5)
            assert "injected" in kestrel("inject", out, remedy, "node=imu").stdout
            live.wait_for_view(6)
        live.interrupt()


def test_an_open_ended_fault_that_repeats_strikes_once(run):
    once, _, _ = run('kind = "link_down", node = "imu", bus = "a"', name="once")
    repeated, summary, errors = run('kind = "link_down", node = "imu", bus = "a", every_ms = 0.01')
    assert repeated == once
    assert summary["counters"]["faults_without_effect"] == 79_999
    assert errors.count("had no effect: it is in force already") == 1


def test_repeats_do_not_pile_up_waiting_for_a_frame(run):
    _, summary, errors = run('kind = "flip", bus = "a", bit = 156, every_ms = 0.1')
    assert summary["counters"]["faults_without_effect"] == 7000 and "still waiting" in errors


@pytest.mark.parametrize(
    "fault, cause",
    [
        ('kind = "link_down", node = "any", every_ms = 0.01', "every_ms must be at least 1"),
        ('kind = "flip", bit = 3, every_ms = 0.01', "every_ms must be at least 0.1"),
        ('kind = "bus_down", bus = "a", every_ms = 1, for_ms = 5000', "in force at once"),
        ('kind = "repair", ends = "crash"', 'needs kind = "restart"'),
        ('kind = "restart", node = "leader"', "name the node"),
    ],
)
def test_what_cannot_be_done_is_refused_with_its_cause(kestrel, six, tmp_path, fault, cause):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("fault = [{%s}]" % fault)
    assert cause in kestrel("run", six, scenario, "--out", tmp_path / "run", status=2).stderr


def test_a_babble_that_outlasts_the_repair_of_another_is_still_recorded(run):
    history, summary, _ = run(
        'kind = "babble", node = "camera", own_frames = true, at_ms = 20',
        'kind = "babble", node = "camera", bus = "b", at_ms = 50',
        'kind = "repair", ends = "babble", node = "camera", bus = "b", at_ms = 60',
    )
    assert [line["kind"] for line in faults(history, "babble", "repair")][2:] == ["repair", "babble"]
    assert summary["violations"] == 0


@pytest.mark.parametrize("kind", ["babble", "pause"])
def test_a_babble_goes_on_when_a_later_fault_ends(kestrel, six, tmp_path, kind):
    vehicle, scenario = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\nguardian = false\n")
    scenario.write_text(
        'duration_s = 0.1\nfault = [{kind = "babble", node = "camera", at_ms = 20, for_ms = 50},'
        f'{{kind = "{kind}", node = "camera", at_ms = 21, for_ms = 1}}]'
    )
    kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", status=None)
    # 50 ms hold about 380 of its frames on each bus, and the first 2 ms about 15.
    assert kestrel("export", tmp_path / "run", "--format", "candump").stdout.count("can0 000#") > 300
