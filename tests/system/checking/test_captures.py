"""`kestrel check --capture`: a listener judges what it can, and the rest is never green."""

import json
import re
from xml.etree import ElementTree

import pytest
from known import known_breach

CRASH = '{kind = "crash", node = "imu", at_ms = 50, restart_after_ms = 30}'


class Bench:
    def __init__(self, kestrel, vehicle, folder, faults="", seconds=0.2):
        self.kestrel, self.vehicle, self.file = kestrel, vehicle, folder / "capture.log"
        (folder / "faults.toml").write_text(f"duration_s = {seconds}\nfault = [{faults}]")
        kestrel("run", vehicle, folder / "faults.toml", "--in-process", "--out", folder / "run", status=None)
        self.run = folder / "run"
        self.lines = kestrel("export", self.run).stdout.splitlines(keepends=True)

    def check(self, *options, lines=None, status=0):
        self.file.write_text("".join(self.lines if lines is None else lines))
        result = self.kestrel(
            "check", self.vehicle, "--capture", self.file, "--json", *options, status=status
        )
        return json.loads(result.stdout) if status != 2 else result.stderr


def with_verdict(summary, verdict):
    return {
        name for name, one in (summary["promises"] | summary["checks"]).items() if one["verdict"] == verdict
    }


@pytest.fixture(scope="module")
def bench(kestrel, six, tmp_path_factory):
    return Bench(kestrel, six, tmp_path_factory.mktemp("bench"), CRASH)


def test_a_sound_capture_is_green_only_in_what_a_listener_sees(bench, tmp_path):
    summary = bench.check(
        "--junit", tmp_path / "junit.xml", "--report", tmp_path / "page.html", "--min-judged", 1
    )
    green = {"order", "positions", "deadlines", "removals"}
    assert with_verdict(summary, "held") == green and len(with_verdict(summary, "not judged")) == 6
    run = json.loads((bench.run / "summary.json").read_text())
    assert (summary["delivered"], summary["views"]) == (run["delivered"], run["views"])
    assert run["max_removal_us"] <= summary["max_removal_us"] <= 20_000
    cases = list(ElementTree.parse(tmp_path / "junit.xml").iter("testcase"))
    assert {case.get("name") for case in cases if len(case) == 0} == green | {"share_judged"}
    assert [case[0].tag for case in cases if len(case)] == ["skipped"] * 6
    data = re.search(r'id="data">(.*?)</script>', (tmp_path / "page.html").read_text())
    assert json.loads(data[1])["capture"] == summary


def test_a_late_message_with_no_sign_of_a_fault_is_a_breach(kestrel, six, tmp_path):
    (tmp_path / "tight.toml").write_text(re.sub(r"(?m)^attitude = .*", "attitude = 0.6", six.read_text()))
    summary = Bench(kestrel, tmp_path / "tight.toml", tmp_path).check(status=1)
    assert with_verdict(summary, "broken") == {"timeliness", "deadlines"}


@pytest.mark.parametrize(
    "fault",
    [
        'kind = "burst", frames = 40',
        'kind = "bus_down", bus = "both", for_ms = 8',
        'kind = "power_cycle", for_ms = 5',
    ],
)
def test_what_faults_may_excuse_is_neither_broken_nor_held(kestrel, six, tmp_path, fault):
    summary = Bench(kestrel, six, tmp_path, f"{{{fault}, at_ms = 49.9}}").check()
    assert "deadlines" in with_verdict(summary, "not judged") and summary["late"] + summary["gaps"] > 0


def test_a_capture_that_lost_frames_has_nothing_green(bench):
    third = len(bench.lines) // 3
    assert (
        with_verdict(bench.check(lines=bench.lines[: 2 * third] + bench.lines[2 * third + 20 :]), "held")
        == set()
    )


def test_the_gate_counts_what_follows_a_gap_as_not_judged(bench):
    at = len(bench.lines) * 6 // 10
    summary = bench.check("--min-judged", 0.9, lines=bench.lines[:at] + bench.lines[at + 20 :], status=1)
    assert 0.5 < summary["share_judged"] < 0.7 and summary["heard_s"] > 0.2


@pytest.mark.parametrize(
    "damage",
    [
        "(1000000000.05",
        "\0" * 9,
        "(1000000000.05) can1 1" + "\0" * 9000,
        "read: Network is down\n",
        "x" * 4096 + "\n",
        "?\n" * 50,
    ],
    ids=["torn", "zeros", "torn-and-zeros", "stderr", "long", "many"],
)
def test_damage_costs_only_its_own_line_and_is_named(bench, damage):
    one_bus = [line for line in bench.lines if " can0 " in line]
    whole = bench.check(lines=one_bus)
    for at in 500, len(one_bus):
        summary = bench.check(lines=[*one_bus[:at], damage, *one_bus[at:]])
        assert (summary["delivered"], summary["checks"]) == (whole["delivered"], whole["checks"])
        assert f"capture.log:{at + 1}: " in summary["remarks"][0] and len(summary["remarks"]) <= 11


def test_a_file_that_is_no_capture_is_refused_with_the_cause(kestrel, bench, six, tmp_path):
    (tmp_path / "wide.log").write_text("".join(bench.lines), encoding="utf-16")
    assert "UTF-16" in kestrel("check", six, "--capture", tmp_path / "wide.log", status=2).stderr
    assert "no line feed" in kestrel("check", six, "--capture", "/dev/zero", status=2).stderr
    assert "candump -L" in bench.check(lines=["  can0  123   [2]  01 02\n"], status=2)
    assert "--report" in bench.check("--report", bench.file, status=2)


@pytest.mark.parametrize(
    "old, new",
    [
        ("attitude = 2", "attitude = 3"),
        ("bytes = 8", "bytes = 7"),
        ('"imu"', '"gyro"'),
        ("period_ms = 10", "period_ms = 20"),
    ],
)
def test_a_capture_of_another_plan_gets_no_verdict(kestrel, bench, six, tmp_path, old, new):
    bench.check()
    (tmp_path / "other.toml").write_text(six.read_text().replace(old, new))
    for command in ["check", tmp_path / "other.toml", "--capture"], ["decode", tmp_path / "other.toml"]:
        result = kestrel(*command, bench.file, status=2)
        assert result.stdout == "" and "another plan" in result.stderr


def test_what_decode_printed_is_judged_too(kestrel, bench, six, tmp_path):
    def check(lines, status=0):
        (tmp_path / "decoded").write_text("".join(lines))
        return json.loads(
            kestrel("check", six, "--history", tmp_path / "decoded", "--json", status=status).stdout
        )

    delivered = bench.check()["delivered"]
    lines = kestrel("decode", six, bench.file).stdout.splitlines(keepends=True)
    assert check(lines)["delivered"] == delivered
    assert with_verdict(check(lines), "held") == {"order", "positions", "deadlines"}
    assert with_verdict(check(lines[:9] + lines[10:], status=1), "broken") == {"order", "positions"}
    torn = check([*lines[:9], lines[9][:20], *lines[10:]])
    assert with_verdict(torn, "held") == set() and "decoded:10: " in torn["remarks"][0]


def test_a_recorded_run_gives_junit_too(kestrel, bench, tmp_path):
    kestrel("check", bench.run, "--junit", tmp_path / "junit.xml")
    assert sum(len(case) == 0 for case in ElementTree.parse(tmp_path / "junit.xml").iter("testcase")) == 7


@pytest.mark.known_failure("a sender's short pause leaves no sign on the wire")
def test_a_capture_is_not_blamed_for_a_senders_pause(kestrel, six, tmp_path):
    # Its sender loads a long message's frames one after another, so a pause can fall between them.
    long = 'name = "scan"\nsender = "camera"\nclass = "control"\nbytes = 64\nperiod_ms = 50\noffset_ms = 0\n'
    (vehicle := tmp_path / "vehicle.toml").write_text(f"{six.read_text()}\n[[stream]]\n{long}")
    blamed = []
    for for_ms in range(6, 14):
        bench = Bench(
            kestrel,
            vehicle,
            tmp_path,
            f'{{kind = "pause", node = "camera", at_ms = 50.2, for_ms = {for_ms}}}',
        )
        kestrel("check", bench.run)
        blamed += [for_ms] * bool(bench.check(status=None)["violations"])
    with known_breach():
        assert not blamed
