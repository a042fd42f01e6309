"""`kestrel log` on disks that go on being written while its reader is slow."""

import subprocess

import pytest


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
