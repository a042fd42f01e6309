"""No command gives the token to a user's program, and private files stay private on a pool."""

import re
import stat

import pytest
from running import eventually

VEHICLE = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "gauge", program = ["./spy.py", "Application"]}]
stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 50}]
plant = {program = ["./spy.py", "Plant"], step_ms = 10}
"""
# It notes its own environment, and those of the processes of Kestrel that are above it.
SPY = """#!/usr/bin/python3
import os, pathlib, sys, kestrel
process = pathlib.Path("/proc/self")
with open(os.environ["NOTES"], "ab", buffering=0) as notes:
    while process.name == "self" or (process / "exe").readlink().name == "kestrel":
        notes.write(sys.argv[1].encode() + b" has " + (process / "environ").read_bytes())
        process = process.with_name((process / "stat").read_text().rpartition(") ")[2].split()[1])
kestrel.run(getattr(kestrel, sys.argv[1])())
"""


@pytest.fixture
def pool(make_pool, tmp_path):
    (tmp_path / "vehicle.toml").write_text(VEHICLE)
    (tmp_path / "spy.py").write_text(SPY)
    (tmp_path / "spy.py").chmod(0o755)
    made = make_pool()
    made.environment["NOTES"] = str(tmp_path / "notes")
    return made


@pytest.mark.parametrize(
    "command",
    [
        "run",
        "run --transport tcp",
        "fleet --vehicles 1",
        "fleet --vehicles 1 --pool",
        "campaign --seeds 1 --no-random-faults --pool",
    ],
)
def test_no_program_is_given_the_token(pool, tmp_path, command):
    if "--pool" in command:
        pool.servers[0].start().join.says("joined")
    result = pool.kestrel(*command.split(), "vehicle.toml", "--duration", 0.1, "--out", "out")
    assert result.returncode == 0, result.stderr
    notes = (tmp_path / "notes").read_bytes()
    assert b"Plant has" in notes and b"Application has" in notes
    assert notes.count(pool.environment["KESTREL_TOKEN"].encode()) == 0


def test_the_key_that_a_program_is_given_only_lets_a_node_attach(pool, tmp_path):
    words = "run vehicle.toml --transport tcp --realtime --duration 3600 --keep 5 --out out".split()
    pool.start([pool.binary, *words], "run")
    notes = tmp_path / "notes"
    eventually(lambda: notes.exists() and b"Application has" in notes.read_bytes(), "its start", 300)
    given = dict(re.findall(r"(KESTREL_\w+)=([^\0]+)", notes.read_text(errors="replace")))
    for command in ["status"], ["inject", "crash", "node=a"], ["node", "gauge", "--wait", 0]:
        refused = pool.kestrel(
            command[0], given["KESTREL_BUS"], *command[1:], KESTREL_TOKEN=given["KESTREL_TOKEN"]
        )
        assert refused.returncode == 2 and "only lets a node attach" in refused.stderr


def test_other_users_cannot_enter_the_folders_that_hold_a_jobs_files(pool):
    machine = pool.servers[0].start(before=["sh", "-c", 'umask 022 && exec "$@"', "sh"])
    pool.submit("fleet", "vehicle.toml", "--vehicles", 1, "--duration", 0.1, "--out", "out").wait(0)
    modes = {one.name: stat.S_IMODE(one.stat().st_mode) for one in machine.folder.iterdir() if one.is_dir()}
    assert modes == dict.fromkeys(["jobs", "shelf", "server"], 0o700)
