"""Where a command is told to write: none that is in use, and no link or pipe replaced."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from running import Running, eventually

OWN_NETWORK = ["unshare", "--user", "--map-current-user", "--net"]


@pytest.fixture
def in_container(binary):
    """Runs the program where no socket of this network namespace can be seen."""
    if subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode != 0:
        pytest.skip("this machine allows no new network namespace")
    return lambda *arguments: subprocess.run(
        [*OWN_NETWORK, binary, *arguments], capture_output=True, text=True, timeout=120
    )


def test_a_run_in_another_container_leaves_a_live_run_alone(binary, in_container, six, tmp_path):
    out = tmp_path / "run"
    with Running(
        binary, ["run", six, "--realtime", "--duration", 3600, "--out", out], out, tmp_path / "log"
    ) as run:
        run.run_on(0.2)
        for more in [], ["--resume"]:
            second = in_container("run", six, "--duration", "0.1", "--out", out, *more)
            assert (second.returncode, "another run is using this folder" in second.stderr) == (2, True)
        run.interrupt()


def test_a_fleet_in_another_container_leaves_a_live_fleet_alone(binary, in_container, six, tmp_path):
    out = tmp_path / "fleet"
    arguments = ["fleet", six, "--vehicles", 2, "--realtime", "--duration", 3600, "--out", out]
    with Running(binary, arguments, out, tmp_path / "log") as fleet:
        eventually(lambda: len(list(out.glob("*/disks/node-00"))) == 2, "both vehicles' disks")
        second = in_container("fleet", six, "--vehicles", "1", "--duration", "0.1", "--out", out)
        assert (second.returncode, "another run is using this folder" in second.stderr) == (2, True)
        fleet.interrupt()


def test_a_launcher_of_another_run_does_not_clear_disks_that_are_in_use(binary, kestrel, six, tmp_path):
    token = {"KESTREL_TOKEN": "for-this-test"}

    def bus(name):
        arguments = [
            "bus",
            six,
            "--realtime",
            "--duration",
            3600,
            "--listen",
            "127.0.0.1:0",
            "--out",
            tmp_path / name,
        ]
        return Running(binary, arguments, tmp_path / name, tmp_path / f"{name}.log", env=token)

    def node_arguments(run):
        eventually(lambda: "listening on" in run.output(), "an address")
        return ["node", run.output().split("listening on ")[1].split()[0], "--dir", tmp_path / "disks"]

    with bus("one") as one, bus("two") as two:
        with Running(binary, node_arguments(one), tmp_path, tmp_path / "node.log", env=token):
            one.wait_for_view(6)
            refused = kestrel(*node_arguments(two), status=2, env=os.environ | token)
            assert "another run is using this folder" in refused.stderr
            assert (tmp_path / "disks/id").read_text() == (tmp_path / "one/id").read_text()


def test_a_report_goes_through_a_link_or_a_pipe(kestrel, six, tmp_path):
    run, plain, link, pipe = (tmp_path / name for name in ("run", "plain", "link", "pipe"))
    junit = tmp_path / "junit.xml"
    junit.symlink_to("results.xml")
    (tmp_path / "results.xml").write_text("of an earlier run")
    kestrel("run", six, "--duration", 0.1, "--out", run, "--junit", junit)
    assert junit.is_symlink() and "<testsuite" in (tmp_path / "results.xml").read_text()

    plain.touch(0o600)
    kestrel("report", run, "--out", plain)
    assert plain.stat().st_mode & 0o777 == 0o600
    link.symlink_to("not-there-yet.html")
    kestrel("report", run, "--out", link)
    assert link.is_symlink() and link.read_text() == plain.read_text()
    os.mkfifo(pipe)
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(kestrel, "report", run, "--out", pipe)
        piped = subprocess.run(["cat", pipe], capture_output=True, text=True, timeout=60).stdout
        writer.result()
    assert pipe.is_fifo() and piped == plain.read_text()


def test_a_fleet_gives_the_true_durations_of_unequal_vehicles(kestrel, six, tmp_path):
    long, short, out = tmp_path / "long.toml", tmp_path / "short.toml", tmp_path / "fleet"
    long.write_text("duration_s = 1")
    short.write_text("duration_s = 0.05")
    text = kestrel("fleet", six, long, "--vehicles", 2, "--scenario-file", f"2={short}", "--out", out).stdout
    longest, shortest = (
        json.loads(file.read_text())["simulated_s"] for file in sorted(out.glob("*/summary.json"))
    )
    assert longest >= 1 and f"{shortest:.3f} to {longest:.3f} s of bus time each" in text
    summary = json.loads((out / "summary.json").read_text())
    assert (summary["simulated_s"], summary["longest_simulated_s"]) == (shortest, longest)
