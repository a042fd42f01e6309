"""Commands that are slow to read disks which go on being written."""

import os
import signal
import subprocess

import pytest
from preload import preload
from running import Running, eventually, process_state

BULK = """data_bitrate = 8_000_000
bound = {crashes = 1}
hardware = {disk_retention_s = 6}
classes = {bulk = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "x", sender = "a", class = "bulk", bytes = 256, period_ms = 1.2}]
"""


@pytest.mark.parametrize("removed", [False, True])
def test_what_retention_drops_meanwhile_is_not_called_lost(kestrel, binary, six, tmp_path, removed):
    (vehicle := tmp_path / "vehicle.toml").write_text(six.read_text() + "[hardware]\ndisk_retention_s = 1\n")
    run = ["run", vehicle, "--in-process", "--out", tmp_path / "run"]
    kestrel(*run, "--duration", 20)  # for two segments
    first_segments = list(tmp_path.glob("run/disks/*/*.klog"))
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([binary, "log", tmp_path / "run"], **pipes) as log:
        assert log.stdout.readline()
        while any(segment.exists() for segment in first_segments):
            if removed:
                first_segments.pop().unlink()
            else:
                kestrel(*run, "--duration", 20, "--resume")
        _, errors = log.communicate(timeout=120)
    assert log.returncode == int(removed), errors
    assert ("the disks lack" in errors, "disk_retention_s dropped" in errors) == (removed, not removed)


def test_a_report_calls_nothing_lost_that_is_dropped_as_it_reads(binary, tmp_path):
    (vehicle := tmp_path / "vehicle.toml").write_text(BULK)
    out, shim = tmp_path / "run", preload("freezing_read", tmp_path)

    def await_drops():
        there = list(out.glob("disks/*/*.klog"))
        eventually(lambda: not any(map(os.path.exists, there)), "drops", patience=300)

    def is_frozen_at(read):
        words = [binary, "report", out, "--out", tmp_path / "page.html"]
        with subprocess.Popen(words, env=os.environ | shim | {"FREEZE_AT": str(read)}) as report:
            eventually(lambda: process_state(report.pid) in ("T", None), "its stop or end", patience=300)
            if frozen := process_state(report.pid) == "T":
                try:
                    await_drops()
                finally:
                    report.send_signal(signal.SIGCONT)
        assert report.returncode == 0 and "the disks lack" not in (tmp_path / "page.html").read_text(), read
        return frozen

    arguments = ["run", vehicle, "--in-process", "--duration", 100_000, "--keep", 5, "--out", out]
    with Running(binary, arguments, out, tmp_path / "log") as run:
        run.run_on(1)
        await_drops()
        read = 1
        while is_frozen_at(read):
            read += 12
        assert read > 50
