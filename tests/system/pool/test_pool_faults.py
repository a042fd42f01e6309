"""A campaign on three servers gives one machine's results, whichever machines die, pause or are cut off."""

import json
import os
import re
import shutil
import signal

import pytest
from pools import Rig, can_make_networks, items_done, results_of
from running import eventually


@pytest.mark.parametrize("fault", ["death", "pause", "cut"])
def test_a_task_that_was_on_a_failed_server_runs_elsewhere_and_counts_once(make_pool, fault):
    pool = make_pool(3, network=fault == "cut" or can_make_networks())
    # An election can hand seed 11 to every machine, which must leave a core for seed 2.
    machines = {machine.name: machine.start(cores=2) for machine in pool.servers}
    rig = Rig(pool, 12)
    rig.hold(2, 11)
    submit = rig.submit()
    victim = machines[rig.await_start(2)]
    {"death": victim.die, "pause": victim.pause, "cut": lambda: victim.link("down")}[fault]()
    rig.hold(11)
    assert rig.await_start(2, times=2) != victim.name
    {"death": victim.start, "pause": victim.resume, "cut": lambda: victim.link("up")}[fault]()
    rig.hold()
    rig.expect_one_machines_results(submit)


def test_a_run_whose_node_is_killed_from_outside_is_run_again(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    rig = Rig(pool, 4)
    rig.hold(2)
    submit = rig.submit()
    rig.await_start(2)
    (pids,) = machine.folder.glob("jobs/*/scratch/running-*/run/pids.json")
    os.kill(json.loads(pids.read_text())["b"], signal.SIGKILL)
    rig.hold()
    rig.expect_one_machines_results(submit)
    assert len(rig.machines_of(2)) == 2


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_the_loss_of_the_quorum_and_then_of_every_machine_costs_only_time(make_pool, tmp_path, disk):
    pool = make_pool(3, network=can_make_networks())
    campaign = "campaign", "--protocol", "totcan", "--seeds", 100, "--examples", 1
    for machine in pool.servers:
        machine.start(cores=0)
    assert pool.kestrel(*campaign, "--jobs", 2, "--out", "alone").returncode == 1
    worker = pool.add_machine().start()
    submit = pool.submit(*campaign, "--out", "pooled")
    eventually(lambda: len(items_done(tmp_path / "pooled")) >= 10, "some results", 300)
    for machine in pool.servers[:2]:
        machine.pause()  # at once, or the campaign could end while a slow disk deletes the first one's folder
    for machine in pool.servers[:2]:
        machine.die(disk)
    submit.says("the pool's servers have no quorum; waiting")
    status = pool.kestrel("pool", "status")
    assert status.returncode == 2 and status.stdout.count("no answer") == 2 and "no quorum" in status.stdout
    for machine in pool.servers[2], worker:
        machine.die(disk)
    for machine in pool.servers:
        machine.start()
    submit.wait(1)
    assert results_of(tmp_path / "pooled") == results_of(tmp_path / "alone")


def test_a_server_keeps_its_files_unless_a_power_loss_may_have_torn_them(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start(cores=0)
    in_use, stream = machine.folder / "server/in-use", machine.folder / "server/jetstream/$G/streams/WORK"
    for damage in lambda: in_use.write_text("an earlier boot"), lambda: os.truncate(
        next(stream.glob("obs/*/meta.inf")), 0
    ):
        submit = pool.submit("campaign", "--seeds", 1)
        eventually(lambda: pool.status()["jobs"], "the job", 300)
        submit.kill()
        machine.join.process.terminate()
        machine.join.wait(0)
        assert not in_use.exists()
        for _ in "after it was stopped", "after it was killed":
            machine.start(cores=0)
            assert pool.status()["jobs"]
            machine.die(disk="kept")
        damage()
        machine.start(cores=0)
        assert not pool.status()["jobs"]


def test_a_server_is_up_only_once_it_has_caught_up(make_pool):
    pool = make_pool(3, network=can_make_networks())
    first, second, third = (machine.start(cores=0) for machine in pool.servers)
    pool.await_all_up()
    third.die(), first.pause(), second.pause()
    third.start(cores=0).join.says("serving")

    def state_of_third():
        servers = json.loads(pool.kestrel("pool", "status", "--json").stdout or "{}").get("servers", [])
        return {server["state"] for server in servers if server["name"] == third.serve} - {"no answer"}

    assert eventually(state_of_third, "its answer", 300) == {"catching up"}
    first.resume(), second.resume()
    pool.await_all_up()


def test_a_server_that_has_stood_for_election_is_held_back(make_pool, tmp_path):
    pool = make_pool(3, network=can_make_networks())
    (talkative := tmp_path / "nats-server").write_text(
        f'#!/bin/sh\nexec {shutil.which("nats-server") or "/usr/sbin/nats-server"} --debug "$@"'
    )
    talkative.chmod(0o755)
    path = f"{tmp_path}:{pool.environment['PATH']}"
    first, second, third = (machine.start(cores=0, PATH=path) for machine in pool.servers)
    pool.await_all_up()
    third.join.says("joined")
    first.die(), second.die()
    log = third.folder / "server/server.log"
    reminder = r"RAFT \[(\w+) - .*Received a voteRequest &{term:0 .* candidate:\1 "
    eventually(lambda: re.search(reminder, log.read_text()), "a stale request in its own name", 300)


def test_a_server_with_a_new_name_takes_the_place_of_the_old_one(make_pool):
    pool = make_pool(3, network=can_make_networks())
    first, second, old = (machine.start() for machine in pool.servers)
    pool.await_all_up()
    for machine in pool.servers:
        machine.join.process.terminate()
        machine.join.wait(0)
    new = pool.add_machine()
    new.serve = f"{new.host}:{pool.free_port()}"
    pool.environment["KESTREL_POOL"] = pool.environment["KESTREL_POOL"].replace(old.serve, new.serve)
    first.start(), second.start(), new.start()
    pool.await_all_up()
    second.die()
    pool.submit("campaign", "--seeds", 1, "--no-shrink").wait(0, 1)


def test_a_server_that_alone_has_kept_its_disk_joins_the_others_again(make_pool, six, tmp_path):
    pool = make_pool(3, network=can_make_networks())
    *others, survivor = (machine.start() for machine in pool.servers)
    pool.await_all_up()
    survivor.die(disk="kept")
    # A new pool needs every server once, so the others found theirs beside a stand-in.
    survivor.folder.rename(tmp_path / "old disk")
    for machine in others:
        machine.die()
    for machine in pool.servers:
        machine.start()
    pool.await_all_up()
    survivor.die()
    (tmp_path / "old disk").rename(survivor.folder)
    survivor.start().join.says("the other servers have gone on without this one")
    pool.await_all_up()
    pool.servers[1].die()
    pool.submit("campaign", six, "--seeds", 2, "--duration", 0.1, "--no-random-faults", "--out", "out").wait(
        0
    )


def test_a_server_is_not_taken_for_one_whose_name_contains_its_own(make_pool):
    pool = make_pool(3, network=True)
    for machine, port in zip(pool.servers, [2700, 27001, 27002]):
        machine.enter, machine.serve = pool.enter, f"127.0.0.1:{port}"
    pool.environment["KESTREL_POOL"] = ",".join(machine.serve for machine in pool.servers)
    for machine in pool.servers:
        machine.start(cores=0)

    # The server that a command reaches answers first, and each command draws one.
    def is_always_up():
        return all(server["state"] == "up" for _ in range(8) for server in pool.status()["servers"])

    eventually(is_always_up, "eight commands in a row find every server up", 120)


def test_another_version_of_the_server_is_refused_before_it_touches_a_file(make_pool, tmp_path):
    pool = make_pool()
    (newer := tmp_path / "nats-server").write_text(
        '#!/bin/sh\n[ "$1" = --version ] || touch started\necho nats-server: v2.10.4'
    )
    newer.chmod(0o755)
    machine = pool.servers[0].start(PATH=f"{tmp_path}:{pool.environment['PATH']}")
    machine.join.wait(2)
    assert "needs version 2.9 of nats-server" in machine.join.output() and "v2.10.4" in machine.join.output()
    assert not list(tmp_path.rglob("started"))
