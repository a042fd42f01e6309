"""What a long run costs is said beforehand, and its record and disks open without being read through."""

import ctypes
import json
import os
import re
import shutil
import signal
import struct
import time

import pytest
from preload import preload
from running import Running, await_under_way, eventually, process_state
from runs import summary_of

DAY_S = 86_400
YEAR_S = 365 * DAY_S


def test_by_default_a_record_of_several_volumes_is_whole(kestrel, root, history_of, tmp_path):
    light = root / "bench/light.toml"
    run = ["run", light, "--in-process", "--out", tmp_path]
    kestrel(*run, "--duration", 130, "--inject", '{kind="power_cycle", for_ms=10, at_ms=1000}')
    summary = summary_of(tmp_path)
    history = history_of(tmp_path)
    assert summary["dropped"] == [] and summary["submitted"] == sum(
        line["ev"] == "submit" for line in history
    )
    assert json.loads(kestrel("check", tmp_path, "--json").stdout)["latency_us"] == summary["latency_us"]
    frames = kestrel("export", tmp_path, "--from-ms", 127_000, "--to-ms", 129_000).stdout

    # Neither a window nor a resume reads it.
    (tmp_path / "record.d/00000000.kr").unlink()
    window = history_of(tmp_path, "--from-ms", 127_000, "--to-ms", 129_000)
    assert window == [line for line in history if 127e6 <= line["t"] < 129e6]
    assert {line["life"] for line in window} == {2}
    assert kestrel("export", tmp_path, "--from-ms", 127_000, "--to-ms", 129_000).stdout == frames
    kestrel("report", tmp_path, "--from-ms", 127_000, "--to-ms", 129_000)
    kestrel(*run, "--duration", 1, "--resume")
    assert summary_of(tmp_path)["submitted"] > summary["submitted"]


def lengthen(record, seconds):
    """Adds an empty chunk of history, as if the run had stood idle until then."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    header = struct.pack("<IIqq40xQ", 2, 0, 0, seconds * 10**9, xxh3(b"", 0))
    with record.open("ab") as file:
        file.write(header + struct.pack("<Q", xxh3(header, len(header))))


# Just short of 2³² µs, of 2³² ms, of the last nanosecond that a double holds, and of a year.
# Then in later laps of a reading, which takes nine years for one.
@pytest.mark.parametrize("age_s", [4293, 4_294_965, 9_007_197, YEAR_S - 2, 10 * YEAR_S, 30 * YEAR_S])
def test_a_run_goes_on_at_any_age(kestrel, six, history_of, tmp_path, age_s):
    run = ["run", six, "--out", tmp_path / "run"]
    kestrel(*run, "--duration", 0.1)
    lengthen(tmp_path / "run/record.kr", age_s)
    crash = '{kind="crash", node="leader", restart_after_ms=100, at_ms=900}'
    kestrel(*run, "--duration", 1.6, "--resume", "--keep", 5, "--inject", crash)
    kestrel(*run, "--duration", 0.1, "--resume")
    summary = summary_of(tmp_path / "run")
    assert {promise["verdict"] for promise in summary["promises"].values()} == {"held"}
    assert summary["share_judged"] > 0.5 and summary["late_between_correct"] == 0
    window = ["--from-ms", 1000 * (age_s + 2), "--to-ms", 1000 * (age_s + 2) + 10]
    assert {line["t"] // 10_000 for line in history_of(tmp_path / "run", *window)} == {100 * (age_s + 2)}
    assert kestrel("export", tmp_path / "run", *window).stdout.count("\n") > 100
    for command in "check", "log", "report":
        kestrel(command, tmp_path / "run")


def test_segments_of_another_run_are_noticed_at_the_end_of_a_long_log(kestrel, six, tmp_path):
    for name in "run", "other":
        kestrel("run", six, "--duration", 0.01, "--in-process", "--out", tmp_path / name)
    disk = tmp_path / "run/disks/node-00"
    for number in range(1, 2001):
        source = tmp_path / ("run" if number < 2000 else "other") / "disks/node-00"
        for ending in "klog", "lineage":
            shutil.copy(source / f"00000000.{ending}", disk / f"{number:08}.{ending}")
    refused = kestrel("run", six, "--resume", "--out", tmp_path / "run", status=2)
    assert "log files of two runs" in refused.stderr


@pytest.mark.parametrize("name", ["six-nodes", "long-messages", "small-frames"])
def test_analyze_says_what_a_day_costs(kestrel, root, tmp_path, name):
    vehicle = root / f"vehicles/{name}.toml"
    cost = json.loads(kestrel("analyze", vehicle, "--json", status=None).stdout)["disk"]
    kestrel("run", vehicle, "--duration", 3, "--in-process", "--out", tmp_path)
    record, log = (next(tmp_path.glob(name)).stat().st_size for name in ("record.kr", "disks/*/*.klog"))
    assert cost["day_record_bytes"] == pytest.approx(record * DAY_S / 3, rel=0.3)
    assert cost["day_log_bytes"] == pytest.approx(log * DAY_S / 3, rel=0.1)


def test_analyze_says_how_long_a_refill_takes(kestrel, six, simulate):
    assert "for each day of log" in kestrel("analyze", six, "--proof").stdout
    cost = json.loads(kestrel("analyze", six, "--proof", "--json").stdout)["disk"]
    swap = '{kind="crash", node="fc-c", disk="empty", restart_after_ms=10, at_ms=2000}'
    took_s = simulate(six, "--duration", 10, "--inject", swap)["refills"]["slowest_us"] / 1e6
    assert 0.25 < took_s / (2 * cost["refill_s"] / DAY_S) < 1


@pytest.mark.parametrize("command", [["run"], ["fleet", "--vehicles", 2]])
def test_a_run_that_will_not_fit_says_so_at_its_start(binary, six, tmp_path, command):
    small = preload("small_disk", tmp_path)

    def start(vehicle, name, *options):
        arguments = [*command, vehicle, "--duration", DAY_S, "--realtime", *options, "--out", tmp_path / name]
        with Running(binary, arguments, tmp_path / name, tmp_path / f"{name}.log", small) as run:
            eventually(lambda: list(run.folder.glob("**/record.kr")), "a start")
            return run.output()

    assert "will not fit" in start(six, "all") and "will not fit" in start(six, "logs", "--keep", 60)
    bounded = tmp_path / "bounded.toml"
    bounded.write_text(six.read_text() + "\n[hardware]\ndisk_retention_s = 60\n")
    assert "will not fit" not in start(bounded, "little", "--keep", 60)


def test_a_paced_fleet_says_which_vehicle_fell_behind(kestrel, binary, root, tmp_path):
    fleet = tmp_path / "fleet"
    arguments = ["fleet", root / "bench/light.toml", "--vehicles", 2, "--duration", 3600, "--realtime"]
    with Running(binary, [*arguments, "--out", fleet], fleet, tmp_path / "log") as run:
        for vehicle in "vehicle-001", "vehicle-002":
            await_under_way(binary, fleet / vehicle)
        bus = json.loads((fleet / "vehicle-002/pids.json").read_text())["bus"]
        os.kill(bus, signal.SIGSTOP)
        eventually(lambda: process_state(bus) == "T", "a stop")
        time.sleep(0.5)
        os.kill(bus, signal.SIGCONT)
        status = ["status", fleet / "vehicle-002", "--json"]
        eventually(
            lambda: re.search(r'"worst_lag_s": ?(0\.[4-9]|[1-9])', kestrel(*status, status=None).stdout),
            "lag",
        )
        eventually(lambda: "cannot keep up" in run.output(), "a warning")
        os.killpg(run.process.pid, signal.SIGINT)
        run.process.wait(timeout=120)
    summary = summary_of(fleet)
    assert summary["worst_lag_us"] >= summary["runs"][1]["worst_lag_us"] >= 400_000
    assert summary["lagging"] >= 1 and "worst_lag_us" in summary["runs"][0]
    assert "worst lag, ms" in run.output() and "could not keep up" in run.output()


def test_a_resume_adds_little_to_what_every_later_one_must_read(kestrel, six, tmp_path):
    """That is the outline, the record's first chunk. A replay still needs each part's own vehicle."""
    run, larger, sizes = tmp_path / "run", tmp_path / "larger.toml", []
    larger.write_text(six.read_text() + '\n[[node]]\nname = "added"\n')
    for vehicle in six, six, larger, larger, larger:
        resume = ["--resume"] if sizes else []
        kestrel("run", vehicle, "--duration", 1.3, "--in-process", "--keep", 1, "--out", run, *resume)
        sizes += struct.unpack_from("<I", (run / "record.kr").read_bytes(), 40)
    assert 0 < sizes[4] - sizes[3] < 3000 < sizes[0] / 5
    kestrel("replay", run, "--in-process", "--out", tmp_path / "again")
    kestrel("diff", run, tmp_path / "again")
