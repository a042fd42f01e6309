"""Campaigns on a pool, and each thing that can be wrong with a pool's use."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess

import pytest
from pools import ROUTE_OFFSET, Rig, items_done, results_of
from running import eventually, process_state

KILL_AN_ANCESTOR = """
line = [os.getpid()]
while pathlib.Path(f"/proc/{line[0]}/comm").read_text() != "worker\\n":
    line.insert(0, int(pathlib.Path(f"/proc/{line[0]}/stat").read_text().rpartition(") ")[2].split()[1]))
worker, runner = line[:2]
os.kill(%s, 9)
time.sleep(60)
"""


def test_programs_travel_and_the_workers_write_only_in_their_folders(make_pool, tmp_path):
    pool = make_pool()
    rig = Rig(pool, 8)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    machine = pool.servers[0].start(cores=0)
    submit = rig.submit()
    assert eventually(lambda: pool.status()["jobs"], "the job")[0]["tasks_left"] == 8
    # The worker can only have them through the pool.
    for name in "tank.py", "limits.py", "data":
        (rig.folder / name).rename(tmp_path / name)
    shutil.rmtree(rig.folder / "__pycache__", ignore_errors=True)
    rig.have(
        1, "import tempfile; tempfile.mkstemp(); open('note', 'w'); assert 'KESTREL_POOL' not in os.environ"
    )
    rig.hold(8)
    worker = pool.add_machine().start(cores=2, TMPDIR=str(elsewhere), HOME=str(elsewhere))
    rig.await_start(8)
    assert {file.name for file in rig.folder.iterdir()} == {"vehicle.toml", "alone", "pooled"}
    for name in "tank.py", "limits.py", "data":
        (tmp_path / name).rename(rig.folder / name)
    rig.hold()
    rig.expect_one_machines_results(submit)
    assert set(rig.machines_of(4)) == {worker.name} and len(rig.machines_of(4)) > 1, "shrunk on the pool"
    assert not list(elsewhere.iterdir())
    eventually(lambda: not list(worker.folder.glob("jobs/*")), "the job's files go")
    for one in worker, machine:
        family = one.join.family()
        one.join.process.send_signal(signal.SIGTERM)
        one.join.wait(0)
        assert not any(map(process_state, family))


def test_a_program_on_the_path_travels(make_pool, root, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=2, PATH=os.defpath)
    campaign = (
        "campaign",
        root / "examples/closed_loop/vehicle.toml",
        "--seeds",
        3,
        "--duration",
        0.1,
        "--no-shrink",
    )
    pool.submit(*campaign, "--out", "pooled").wait(0, 1)
    pool.kestrel(*campaign, "--out", "alone")
    assert results_of(tmp_path / "pooled") == results_of(tmp_path / "alone")


def test_a_job_outlives_its_submitter_and_a_cancellation_and_no_seed_runs_twice(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    rig = Rig(pool, 7)
    held = set(range(1, 8))

    def let_finish(count):
        """In whichever order they come. Gives the seed that begins next."""
        while True:
            (seed,) = eventually(lambda: list(filter(rig.machines_of, held)), "another seed", 300)
            if len(held) == 7 - count:
                return seed
            held.remove(seed)
            rig.hold(*held)

    rig.hold(*held)
    submit = rig.submit()
    let_finish(2)
    submit.kill()
    cancelled = let_finish(5)
    submit = rig.submit(name="second")
    eventually(lambda: len(items_done(rig.out)) == 5, "what was done meanwhile", 300)

    def job_as_expected():
        (job,) = pool.status()["jobs"]
        return (job["state"], job["tasks"], job["tasks_left"]) == ("running", 7, 2) and job

    job = eventually(job_as_expected, "the job runs, with two tasks left", 300)
    assert "no job begins with" in pool.kestrel("pool", "cancel", "z").stderr
    assert pool.kestrel("pool", "cancel", job["id"][:4]).returncode == 0
    submit.wait(2)
    assert f"job {job['id']} was cancelled" in submit.output()
    eventually(lambda: [one["running"] for one in pool.status()["machines"]] == [0], "the task stops", 300)
    assert re.search(f"{job['id']} +cancelled", pool.kestrel("pool", "status").stdout)
    rig.hold()
    ledger = str(rig.out / "shard-1-of-1.jsonl")
    rig.have(4, f"if len(open({ledger!r}).readlines()) == 8: (signs / f'hold-{{seed}}').touch()")
    submit = rig.submit(name="third")
    eventually(lambda: list(rig.signs.glob("hold-*")), "its failure is being shrunk", 300)
    rig.have(4, "")
    submit.kill()
    rig.hold()
    rig.expect_one_machines_results(rig.submit(name="fourth"))
    assert {len(rig.machines_of(seed)) for seed in set(range(1, 8)) - {4, cancelled}} == {1}
    assert pool.status()["jobs"] == []


def test_machines_that_cannot_run_a_job_say_why_and_leave_it_to_the_others(make_pool, binary, tmp_path):
    pool = make_pool()
    rig = Rig(pool, 4)
    other_build = shutil.copy(binary, tmp_path / "kestrel")
    with open(other_build, "ab") as file:
        file.write(b"\0")
    pool.servers[0].start(binary=other_build)
    pool.add_machine().start(KESTREL_PYTHON="/no/such/python")
    pool.add_machine().start(PYTHONPATH=str(tmp_path))
    (tmp_path / "kestrel.py").write_text("import a_missing_library")
    eventually(lambda: len(pool.status()["machines"]) == 3, "all have joined")
    submit = rig.submit()
    submit.wait(2)
    said = submit.output()
    assert "m0 cannot run this job: it has another build of kestrel" in said
    assert re.search(r"m1 cannot run this job: the vehicle does not start:\n.*No such file", said), said
    assert re.search(r"m2 cannot run this job: .*plant.*It does not on the submitter's machine", said), said
    assert "no machine of the pool can run this job" in said and not items_done(rig.out)
    pool.add_machine().start().join.says("joined")
    rig.expect_one_machines_results(rig.submit(name="second"))


def test_a_program_that_fails_everywhere_is_not_blamed_for_a_missing_library(make_pool, tmp_path):
    pool = make_pool()
    rig = Rig(pool, 4)
    with (rig.folder / "tank.py").open("a") as program:
        program.write("os._exit(3)\n")
    pool.servers[0].start(PYTHONPATH=str(tmp_path))
    (tmp_path / "kestrel.py").write_text("import a_missing_library")
    submit = rig.submit()
    submit.wait(2)
    assert "It does not on the submitter's machine" in submit.output() and not items_done(rig.out)


def test_a_full_disk_costs_no_result_and_fails_no_run(make_pool, tmp_path):
    alone = ["unshare", "--user", "--map-root-user", "--mount"]
    if subprocess.run([*alone, "mount", "-t", "tmpfs", "small", tmp_path], capture_output=True).returncode:
        pytest.skip("this user cannot mount a file system of its own")
    pool = make_pool()
    rig, machine = Rig(pool, 4), pool.servers[0]
    machine.folder.mkdir()
    mount = 'mount -t tmpfs -o size=1G small "$0" && exec "$@"'
    machine.start(before=[*alone, "sh", "-c", mount, machine.folder])

    def on_its_disk(script):
        enter = [
            "nsenter",
            "--target",
            str(machine.join.process.pid),
            "--user",
            "--mount",
            "--preserve-credentials",
        ]
        subprocess.run([*enter, "sh", "-c", script, machine.folder], check=True)

    resize = 'mount --options-mode ignore -o remount,size=%s "$0"'
    rig.hold(2)
    submit = rig.submit()
    rig.await_start(2)
    on_its_disk(resize % "32M" + ' && ! cat /dev/zero > "$0/filler"')
    rig.hold()
    submit.says("m0 cannot run this job: its disk is full")
    on_its_disk('rm "$0/filler" && ' + resize % "1G")
    rig.expect_one_machines_results(submit)


@pytest.mark.parametrize(
    "victim, cause", [("worker", "the worker died"), ("runner", "the task's process died")]
)
def test_a_task_that_kills_every_worker_is_named_and_the_rest_are_kept(make_pool, victim, cause):
    pool = make_pool()
    pool.servers[0].start(cores=2)
    rig = Rig(pool, 6)
    rig.have(2, KILL_AN_ANCESTOR % victim)
    submit = rig.submit()
    submit.wait(2)
    assert "seed-2, after 5 tries" in submit.output() and f"m0: {cause}" in submit.output()
    assert sorted(items_done(rig.out)) == [0, 2, 3, 4, 5] and not (rig.out / "summary.json").exists()
    rig.have(2, "")
    (rig.signs / "begun").write_text("")
    rig.expect_one_machines_results(rig.submit(name="second"))
    assert not any(map(rig.machines_of, (1, 3, 5, 6)))


def test_only_the_token_opens_a_port_and_no_other_port_is_open(make_pool, tmp_path):
    pool = make_pool(3)
    first, second, stranger = pool.servers
    first.start(), second.start()
    for machine in first, second:
        machine.join.says("joined")
    stranger.start(KESTREL_TOKEN="another").join.wait(2)
    assert "the token is wrong" in stranger.join.output()
    for command in ["pool", "status"], ["campaign", "--pool"], ["pool", "join", "--dir", "new"]:
        result = pool.kestrel(*command, KESTREL_TOKEN="another")
        assert result.returncode == 2 and "the token is wrong" in result.stderr

    port = int(first.serve.partition(":")[2])
    sockets = subprocess.run(
        ["ss", "-Hltunp"], capture_output=True, text=True, check=True
    ).stdout.splitlines()
    listening = {line.split()[4] for line in sockets for pid in first.join.family() if f"pid={pid}," in line}
    assert listening == {first.serve, f"127.0.0.1:{port + ROUTE_OFFSET}"}

    def is_answered(is_route, owner):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if owner:
            context.load_cert_chain(owner.folder / "server/certificate.pem", owner.folder / "server/key.pem")
        with socket.create_connection(("127.0.0.1", port + ROUTE_OFFSET * is_route), 60) as plain:
            if not is_route:
                assert json.loads(plain.makefile().readline().removeprefix("INFO"))["tls_required"]
            try:
                with context.wrap_socket(plain) as secured:
                    if not is_route:
                        secured.sendall(b'CONNECT {"verbose": false}\r\nPING\r\n')
                    return secured.recv(4) == (b"INFO" if is_route else b"PONG")
            except (ssl.SSLError, ConnectionError):
                return False

    for is_route in False, True:
        assert [is_answered(is_route, owner) for owner in (second, stranger, None)] == [True, False, False]
    token = pool.environment["KESTREL_TOKEN"].encode()
    assert not any(token in file.read_bytes() for file in first.folder.glob("server/*.*"))


def test_bad_usage_is_refused_with_its_cause(make_pool, tmp_path):
    pool = make_pool()
    machine = pool.servers[0]

    def refusal(*arguments, **variables):
        result = pool.kestrel(*arguments, **variables)
        assert result.returncode == 2
        return result.stderr

    assert "no server of the pool answers" in refusal("campaign", "--pool", "--pool-wait", 0)
    machine.start(cores=0).join.says("joined")
    join = "pool", "join", "--dir"
    assert "set KESTREL_POOL" in refusal("campaign", "--pool", KESTREL_POOL="")
    assert "set KESTREL_TOKEN" in refusal(*join, "new", KESTREL_TOKEN="")
    assert '"rig\\"1:7500" is not HOST:PORT' in refusal("pool", "status", KESTREL_POOL='rig"1:7500')
    six = ",".join(f"127.0.0.1:{pool.free_port()}" for _ in range(6))
    assert "only 5 can hold the queue" in refusal("pool", "status", KESTREL_POOL=six)
    assert "is none of the servers" in refusal(*join, "new", "--serve", "127.0.0.1:27999")
    assert "address already in use" in refusal(*join, "new", "--serve", machine.serve)
    assert "is using" in refusal(*join, machine.folder)
    assert "holds other files" in refusal(*join, tmp_path)
    assert "takes no --shard" in refusal("campaign", "--pool", "--shard", "1/2")
    assert "has no machine to run this job" in refusal("campaign", "--pool", "--pool-wait", 0)


def test_links_and_empty_folders_travel_and_a_file_left_behind_is_not_blamed_on_the_program(make_pool):
    pool = make_pool()
    pool.servers[0].start(cores=2)
    rig = Rig(pool, 4)
    for folder in "real", "common", "extra/logs":
        (rig.folder / folder).mkdir(parents=True)
    for name in "tank.py", "limits.py":
        (rig.folder / name).rename(rig.folder / "real" / name)
    (rig.folder / "common/gains").touch()
    for link, target in ("tank.py", "real/tank.py"), ("extra/tables", "../common"), ("extra/circle", "."):
        (rig.folder / link).symlink_to(target)
    # The results name the module, which has moved.
    shutil.rmtree(rig.folder / "alone")
    pool.start([pool.binary, *rig.campaign, "--out", "alone"], "alone", rig.folder).wait(1)
    needs = "open('extra/tables/gains'); open('extra/logs/today', 'w')"
    (pool.folder / "far").mkdir()
    (pool.folder / "far/distant").touch()
    for seeds, code, cause in (
        ([1, 2, 3, 4], "assert 'MACHINE' not in os.environ", "on the submitter it passes"),
        ([1, 2, 3], "assert os.path.exists('../far/distant')", "on the submitter it passes"),
        ([2], "open('../far/distant')", "/far/distant"),
        ([2, 3], needs, "extra/tables/gains, which has not travelled"),
    ):
        for seed in range(1, 5):
            rig.have(seed, code if seed in seeds else "")
        # Each is another job, since the programs change only by what they read from outside it.
        (own := rig.folder / f"case-{len(seeds)}").touch()
        submit = rig.submit("--send", own, name=f"{len(seeds)}-need-it")
        submit.wait(2)
        assert cause in submit.output() and "give it to --send" in submit.output()
        assert not (rig.out / "summary.json").exists()
    rig.expect_one_machines_results(rig.submit("--send", "extra", name="second"))


def test_failures_are_shrunk_while_seeds_are_still_running(make_pool, root, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=2)
    campaign = "campaign", root / "vehicles/nodes-3.toml", "--protocol", "totcan", "--relentless"
    campaign += "--duration", 0.2, "--examples", 1
    assert pool.kestrel(*campaign, "--seeds", 200, "--jobs", 2, "--out", "alone").returncode == 1
    pool.submit(*campaign, "--seeds", 200, "--out", "pooled").wait(1)
    assert results_of(tmp_path / "pooled") == results_of(tmp_path / "alone")
    assert pool.status()["jobs"] == []

    def unfinished():
        return {job["title"].split()[0]: job["tasks_left"] > 0 for job in pool.status()["jobs"]}

    pool.submit(*campaign, "--seeds", 100_000, "--out", "long", name="long")
    eventually(lambda: unfinished() == {"campaign": True, "failures": False}, "an early example", 300)
