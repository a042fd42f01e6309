"""A fleet does not pass for a vehicle that was cut short, skipped or never run."""

import os
import signal
import xml.etree.ElementTree as xml

from running import Running, await_under_way
from runs import page_data, summary_of
from stored import with_checking_camera


QUICK = ["--duration", 0.1]


def test_a_shard_runs_a_changed_program_again(kestrel, six, environment, tmp_path):
    options = [*QUICK, "--vehicles", 2, "--out"]
    kestrel(
        "fleet",
        with_checking_camera(six, tmp_path, "True"),
        *options,
        tmp_path / "a",
        "--shard",
        "1/2",
        env=environment,
    )
    kestrel(
        "fleet",
        with_checking_camera(six, tmp_path, "True"),
        *options,
        tmp_path / "b",
        "--shard",
        "2/2",
        env=environment,
    )
    kestrel(
        "fleet",
        with_checking_camera(six, tmp_path, "False"),
        *options,
        tmp_path / "a",
        "--shard",
        "1/2",
        env=environment,
        status=1,
    )
    assert "another fleet" in kestrel("merge", tmp_path / "a", tmp_path / "b", status=2).stderr


def test_a_finished_shard_is_resumed(kestrel, six, tmp_path):
    fleet = ["fleet", six, *QUICK, "--vehicles", 2, "--shard", "1/2", "--out", tmp_path]
    kestrel(*fleet)
    accepted = summary_of(tmp_path / "vehicle-001")["accepted"]
    kestrel(*fleet, "--resume")
    assert summary_of(tmp_path / "vehicle-001")["accepted"] > accepted


def test_a_fleet_with_a_vehicle_that_was_cut_short_is_incomplete(kestrel, binary, six, tmp_path):
    out = tmp_path / "fleet"
    arguments = ["fleet", six, "--duration", 3600, "--realtime", "--vehicles", 1, "--out", out]
    with Running(binary, arguments, out, tmp_path / "log") as fleet:
        os.kill(await_under_way(binary, out / "vehicle-001"), signal.SIGTERM)
        fleet.wait(2)
    assert "INCOMPLETE: vehicle-001" in fleet.output() and "No promise was broken" not in fleet.output()
    assert "cut_short" in kestrel("status", out).stdout
    assert page_data(kestrel, out)["no_result"] == ["vehicle-001"]


def test_vehicles_that_never_started_have_no_result(kestrel, binary, six, tmp_path):
    out, junit = tmp_path / "fleet", tmp_path / "junit.xml"
    fleet = ["fleet", six, "--vehicles", 2, "--out", out, "--junit", junit]
    kestrel(*fleet, *QUICK)
    with Running(
        binary, [*fleet, "--duration", 3600, "--realtime", "--at-once", 1], out, tmp_path / "log"
    ) as run:
        await_under_way(binary, out / "vehicle-001")
        run.interrupt()
    assert [suite.get("errors") for suite in xml.parse(junit).getroot()] == ["1", "1"]
    page = page_data(kestrel, out)
    assert (len(page["runs"]), page["no_result"]) == (1, ["vehicle-001", "vehicle-002"])


def test_the_page_of_one_shard_names_the_other_vehicles(kestrel, six, tmp_path):
    fleet = ["fleet", six, *QUICK, "--vehicles", 4, "--in-process", "--out", tmp_path, "--shard"]
    kestrel(*fleet, "1/2")
    assert page_data(kestrel, tmp_path).get("no_result") == ["vehicle-002", "vehicle-004"]
    kestrel(*fleet, "2/2")
    assert "no_result" not in page_data(kestrel, tmp_path)
