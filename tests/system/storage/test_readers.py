"""Reading a run's folder: one left by an earlier release, and ones that are damaged, padded or gone."""

import json
import os
import re
import resource
import shutil
import struct
import tomllib

import pytest

HUGE = 20 * 10**9
every_release = pytest.mark.parametrize(
    "release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"]
)


@pytest.fixture
def release():
    return "0.1.0"


@pytest.fixture
def released(root, release):
    return root / "tests/released" / release


@pytest.fixture
def run(released, tmp_path):
    return shutil.copytree(released / "run", tmp_path / "run")


@pytest.fixture
def capped(kestrel):
    """Runs the program in 4 GB of memory and 10 s of processor time."""

    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30))
        resource.setrlimit(resource.RLIMIT_CPU, (10, 10))

    return lambda *arguments, **options: kestrel(*arguments, preexec_fn=limit, **options)


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def segments(run):
    return sorted(run.glob("disks/*/*.klog"))


def resume(kestrel, released, run):
    files = released / "vehicle.toml", released / "scenario.toml"
    kestrel("run", *files, "--out", run, "--resume", "--in-process")


def plausible_headers(size):
    """A block's magic and a size that fits, every eight bytes."""
    return struct.pack("<4sI", b"KLOG", min(size // 2, 1 << 22)) * (size // 8)


@every_release
def test_the_version_is_past_the_released_one(kestrel, released):
    """The library is named by its first two numbers, and a program built for another crashes in it."""
    version = kestrel("--version").stdout.split()[1]
    assert [*map(int, version.split(".")[:2])] > [*map(int, released.name.split(".")[:2])]


@pytest.mark.parametrize("command", ["history", "log"])
@every_release
def test_a_released_run_prints_what_its_own_version_printed(kestrel, released, run, command):
    result = kestrel(command, run)
    assert lines(result.stdout) == lines((released / f"{command}.jsonl").read_text())
    assert result.stderr == ""


@every_release
def test_a_released_run_gets_the_verdict_and_figures_that_it_had(kestrel, run):
    then, now = json.loads((run / "summary.json").read_text()), json.loads(
        kestrel("check", run, "--json").stdout
    )
    for key in ("promises", "submitted", "accepted", "views", "omissions", "bus_load", "max_latency_us"):
        assert now[key] == then[key], key


@every_release
def test_a_released_run_can_be_reported_and_exported(kestrel, run):
    kestrel("report", run)
    assert "imu.rate" in (run / "report.html").read_text()
    frames = kestrel("export", run).stdout.splitlines()
    assert len(frames) > 100 and all("#" in frame for frame in frames)


@every_release
def test_a_released_run_can_be_resumed(kestrel, released, run):
    resume(kestrel, released, run)
    before, after = lines((released / "log.jsonl").read_text()), lines(kestrel("log", run).stdout)
    assert after[: len(before)] == before and len(after) > 1.5 * len(before)
    assert json.loads(kestrel("check", run, "--json").stdout)["accepted"] > 1.5 * len(before)


@pytest.mark.parametrize("command", ["check", "history", "report", "export"])
def test_a_record_padded_with_zeros_is_refused_at_once(capped, run, command):
    os.truncate(run / "record.kr", HUGE)
    assert "MiB of zeros follow" in capped(command, run, status=2).stderr


@pytest.mark.parametrize("command", ["history", "export"])
def test_a_record_that_is_cut_short_is_printed_with_a_remark(kestrel, run, command):
    whole = kestrel(command, run)
    assert whole.stderr == ""
    os.truncate(run / "record.kr", (run / "record.kr").stat().st_size // 2)
    part = kestrel(command, run)
    assert part.stdout != whole.stdout and "it is cut short" in part.stderr


def test_the_log_does_not_depend_on_the_rest_of_the_record(capped, released, run):
    os.truncate(run / "record.kr", HUGE)
    result = capped("log", run, status=2)
    assert result.stdout == (released / "log.jsonl").read_text()
    assert "cannot tell whether the log is whole" in result.stderr


@pytest.mark.parametrize("lose", [os.remove, lambda file: os.truncate(file, 0)], ids=["absent", "empty"])
def test_the_log_can_be_read_without_any_record(kestrel, released, run, lose):
    lose(run / "record.kr")
    assert "give --vehicle" in kestrel("log", run, status=2).stderr
    result = kestrel("log", run, "--vehicle", released / "vehicle.toml")
    assert result.stdout == (released / "log.jsonl").read_text()


@pytest.mark.parametrize("junk", ["zeros", "zeros, sealed", 500_000, 12_000_000])
def test_junk_at_the_end_of_every_disk_costs_no_entry(kestrel, capped, released, run, junk):
    for segment in segments(run):
        if isinstance(junk, int):
            segment.write_bytes(segment.read_bytes() + plausible_headers(junk))
        else:
            os.truncate(segment, HUGE)
        if junk == "zeros, sealed":
            segment.with_name("00000001.klog").touch()
    assert capped("log", run).stdout == (released / "log.jsonl").read_text()
    capped("check", run)
    resume(kestrel, released, run)  # what it writes must not be lost behind the junk


@pytest.mark.parametrize("count, start", [(2000, b""), (200, b"junk")])
def test_many_padded_segments_cost_no_entry_and_little_time(capped, released, run, count, start):
    for number in range(1, count + 1):
        segment = run / f"disks/node-00/{number:08}.klog"
        segment.write_bytes(start)
        os.truncate(segment, HUGE)
    assert capped("log", run).stdout == (released / "log.jsonl").read_text()
    capped("check", run)
    capped("report", run)
    resume(capped, released, run)


def test_log_names_a_missing_disk_and_recovers_all_from_the_others(kestrel, released, run):
    shutil.rmtree(run / "disks/node-01")
    result = kestrel("log", run)
    assert result.stdout == (released / "log.jsonl").read_text()
    assert "the disk of fc-b is missing" in result.stderr


def test_log_refuses_a_run_without_disks(kestrel, run):
    shutil.rmtree(run / "disks")
    assert "no disk has a log" in kestrel("log", run, status=2).stderr


def test_log_refuses_disks_that_are_all_ruined(capped, run):
    for segment in segments(run):
        segment.write_bytes(plausible_headers(8 << 20))
    result = capped("log", run, status=2)
    assert result.stdout == "" and result.stderr.count("is empty or ruined") == 3


def test_log_fails_if_the_disks_lack_accepted_messages(kestrel, run):
    for segment in segments(run):
        os.truncate(segment, segment.stat().st_size // 2)
    result = kestrel("log", run, status=1)
    assert result.stdout != "" and "of the accepted messages" in result.stderr


def test_log_says_that_a_published_protocol_keeps_none(kestrel, released, tmp_path):
    kestrel("run", released / "vehicle.toml", "--duration", 0.1, "--protocol", "totcan", "--out", tmp_path)
    assert "totcan keeps no log" in kestrel("log", tmp_path).stderr


@every_release
def test_a_released_run_keeps_the_labels_that_its_frames_had(kestrel, run):
    kestrel("report", run)
    kinds = json.loads(re.search(r'"kinds":(\[.*?\])', (run / "report.html").read_text())[1])
    assert "data" in kinds and "foreign" not in kinds


@every_release
def test_a_released_run_gives_a_dbc_file_of_its_streams(kestrel, released, run):
    streams = tomllib.loads((released / "vehicle.toml").read_text())["stream"]
    names = re.findall(r"^BO_ \d+ (\w+):", kestrel("export", run, "--format", "dbc").stdout, re.M)
    assert names == [re.sub(r"\W", "_", stream["name"]) for stream in streams]


@every_release
def test_a_released_log_is_refilled_onto_disks_that_never_had_it(kestrel, released, run):
    swaps = [
        f'{{kind = "crash", node = "{node}", at_ms = {at_ms}, restart_after_ms = 10, disk = "empty"}}'
        for node, at_ms in [("fc-a", 100), ("fc-b", 300), ("fc-c", 500)]
    ]
    options = "--duration", 0.8, "--inject", ",".join(swaps), "--resume", "--in-process"
    kestrel("run", released / "vehicle.toml", "--out", run, *options)
    assert kestrel("log", run).stdout.startswith((released / "log.jsonl").read_text())
