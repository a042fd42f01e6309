"""A pool of real servers and workers on this machine, whose "machines" can be killed, paused and cut off."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

from running import eventually, process_state

OWN_NETWORK = ["unshare", "--user", "--map-root-user", "--net"]
ROUTE_OFFSET = 100


def can_make_networks():
    script = "ip link add lan type bridge && ip link add near type veth peer name far"
    return subprocess.run([*OWN_NETWORK, "sh", "-c", script], capture_output=True).returncode == 0


def family_of(pid):
    """The process, and then its descendants."""
    family = [pid]
    for member in family:
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{member}/task").glob("*/children"):
                family += map(int, children.read_text().split())
    return family


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Command:
    def __init__(self, words, log, **options):
        self.log = log
        with log.open("a") as output:
            self.process = subprocess.Popen(
                list(map(str, words)), stdout=output, stderr=output, start_new_session=True, **options
            )

    def output(self):
        return self.log.read_text()

    def says(self, words):
        def said():
            ended = self.process.poll() is not None
            assert words in self.output() or not ended, self.output()
            return words in self.output()

        eventually(said, f"{self.log.name} says {words}", 300)

    def wait(self, *statuses):
        assert self.process.wait(600) in statuses, self.output()

    def family(self):
        return family_of(self.process.pid) if self.process.poll() is None else []

    def kill(self):
        """The youngest die first, which gives their parents a chance to report that as a result."""
        send(family := self.family()[::-1], signal.SIGKILL)
        self.process.wait()
        eventually(lambda: not any(map(process_state, family)), "the end of its processes")


class Machine:
    def __init__(self, pool, index):
        self.pool, self.name, self.folder = pool, f"m{index}", pool.folder / f"m{index}"
        self.host, self.enter, self.serve = "127.0.0.1", [], None
        if pool.enter:
            holder, self.enter = pool.hold([*pool.enter, "unshare", "--net"])
            self.host = f"10.0.0.{index + 1}"
            pool.ip(pool.enter, f"link add {self.name} up master lan type veth peer name eth0 netns {holder}")
            pool.ip(self.enter, f"addr add {self.host}/24 dev eth0", "link set eth0 up", "link set lo up")

    def start(self, cores=1, binary=None, before=(), **variables):
        words = [*self.enter, *before, binary or self.pool.binary, "pool", "join", "--dir", self.folder]
        words += ["--cores", cores, *(["--serve", self.serve] if self.serve else [])]
        self.link("up")
        self.join = self.pool.start(words, self.name, MACHINE=self.name, **variables)
        return self

    def link(self, state):
        if self.enter:
            self.pool.ip(self.pool.enter, f"link set {self.name} {state}")

    def route_to(self, other, state):
        """While it is "down", what this machine sends to the other is lost."""
        lost = f"neigh replace {other.host} lladdr 02:00:00:00:00:ff dev eth0"
        self.pool.ip(self.enter, lost if state == "down" else f"neigh del {other.host} dev eth0")

    def die(self, disk="lost"):
        """On a network of its own, it closes no connection."""
        self.link("down")
        self.join.kill()
        if disk == "lost":
            shutil.rmtree(self.folder)

    def pause(self):
        """The oldest stop first and go on last, so that none sees that its child has stood still."""
        paused = []
        while running := [pid for pid in self.join.family() if pid not in paused]:
            send(running[:1], signal.SIGSTOP)
            eventually(lambda: process_state(running[0]) in ("T", None), "its pause", 300)
            paused.append(running[0])

    def resume(self):
        send(self.join.family()[::-1], signal.SIGCONT)


class Pool(contextlib.ExitStack):
    """With `network`, each machine has a network namespace, from which nothing leads out."""

    def __init__(self, binary, folder, environment, servers=1, network=False):
        super().__init__()
        self.binary, self.folder, self.enter, self.machines = binary, folder, [], []
        if network:
            _, self.enter = self.hold(OWN_NETWORK)
            self.ip(
                self.enter,
                "link add lan address 02:00:00:00:00:01 up type bridge",
                "addr add 10.0.0.254/24 dev lan",
                "link set lo up",
            )
        self.servers = [self.add_machine() for _ in range(servers)]
        for machine in self.servers:
            machine.serve = f"{machine.host}:{self.free_port()}"
        addresses = ",".join(machine.serve for machine in self.servers)
        self.environment = environment | {"KESTREL_POOL": addresses, "KESTREL_TOKEN": os.urandom(16).hex()}

    def free_port(self):
        """One that the kernel never hands out, so it stays free while its server is down."""
        for port in range(27000, 27900):
            if port // ROUTE_OFFSET % 2:
                continue
            with contextlib.suppress(OSError), contextlib.ExitStack() as claim:
                claim.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0kestrel-tests/port/{port}")
                for number in port, port + ROUTE_OFFSET:
                    socket.create_server(("127.0.0.1", number)).close()
                self.enter_context(claim.pop_all())
                return port
        raise OSError("no free port")

    def hold(self, unshare):
        """Keeps new namespaces alive. Gives their process, and the words that enter them."""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        holder = self.enter_context(subprocess.Popen([*unshare, "sh", "-c", "echo; exec cat"], **pipes))
        assert holder.stdout.readline()
        return holder.pid, [
            "nsenter",
            "--target",
            str(holder.pid),
            "--user",
            "--net",
            "--preserve-credentials",
        ]

    def ip(self, enter, *commands):
        subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def add_machine(self):
        self.machines.append(Machine(self, len(self.machines)))
        return self.machines[-1]

    def start(self, words, name, cwd=None, **variables):
        command = Command(
            words, self.folder / f"{name}.log", cwd=cwd or self.folder, env=self.environment | variables
        )
        self.callback(command.kill)
        return command

    def submit(self, *arguments, name="submit", cwd=None, **variables):
        return self.start([*self.enter, self.binary, *arguments, "--pool"], name, cwd, **variables)

    def kestrel(self, *arguments, **variables):
        words = [*self.enter, self.binary, *map(str, arguments)]
        options = {"cwd": self.folder, "env": self.environment | variables, "timeout": 300}
        return subprocess.run(words, capture_output=True, text=True, **options)

    def status(self):
        """Waits for a quorum."""

        def read():
            result = self.kestrel("pool", "status", "--json")
            return result.returncode == 0 and json.loads(result.stdout)

        return eventually(read, "a quorum", 300)

    def await_all_up(self):
        def states():
            return {server["state"] for server in self.status()["servers"]}

        eventually(lambda: states() == {"up"}, "every server has caught up", 300)


def items_done(folder):
    """As the ledger lists them."""
    ledger = folder / "shard-1-of-1.jsonl"
    lines = ledger.read_text().split("\n")[1:-1] if ledger.exists() else []
    return [int(line.partition(",")[0].removeprefix('{"item":')) for line in lines]


def results_of(folder):
    """Each file that a campaign wrote. A ledger's order is chance, but it must list each item once."""
    files = {
        str(file.relative_to(folder)): file.read_text() for file in folder.rglob("*.*") if file.is_file()
    }
    return {
        name: sorted(text.splitlines()) if name.endswith(".jsonl") else text for name, text in files.items()
    }


class Rig:
    """A small vehicle whose program notes each seed that it begins, and can be made to wait, or to do worse.

    The program fails for seed 4, in a module beside it that reads a file of data.
    """

    VEHICLE = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 10}]
plant = {program = ["./tank.py", "data/unlucky.txt"], step_ms = 10}
"""
    PROGRAM = """#!/usr/bin/python3
import os, pathlib, time, kestrel, limits
signs = pathlib.Path({signs!r})
class Tank(kestrel.Plant):
    steps = 0
    def on_step(self, span_ns):
        self.steps += 1
        if self.steps == 3:
            seed = self.host.seed
            if "MACHINE" not in os.environ and (signs / "pooled").exists():  # the submitter compares it
                return limits.check(self.host)
            with open(signs / "begun", "a") as begun:
                begun.write(f"{{seed}} {{os.environ.get('MACHINE')}}\\n")
            if (signs / f"do-{{seed}}").exists():
                exec((signs / f"do-{{seed}}").read_text())
            if (sign := signs / f"hold-{{seed}}").exists():  # stopped, it is never taken to have hung
                wait = f"while [ -e '{{sign}}' ] && kill -STOP $PPID; do sleep 0.05; done"
                os.system(wait + "; kill -CONT $PPID")
            limits.check(self.host)
kestrel.run(Tank())
"""
    MODULE = """import sys
unlucky = int(open(sys.argv[1]).read())
def check(host):
    host.check(host.seed != unlucky, f"a planted bug in {sys.argv[0]}")
"""

    def __init__(self, pool, seeds):
        self.pool, self.folder, self.signs = pool, pool.folder / "project", pool.folder / "signs"
        for folder in self.folder / "data", self.signs:
            folder.mkdir(parents=True)
        (self.folder / "vehicle.toml").write_text(self.VEHICLE)
        (self.folder / "tank.py").write_text(self.PROGRAM.format(signs=str(self.signs)))
        (self.folder / "tank.py").chmod(0o755)
        (self.folder / "limits.py").write_text(self.MODULE)
        (self.folder / "data/unlucky.txt").write_text("0")
        self.campaign = [
            "campaign",
            "vehicle.toml",
            "--seeds",
            seeds,
            "--duration",
            0.1,
            "--kinds",
            "flip",
            "--examples",
            1,
        ]
        # The program knows only its scenario's seed, which the campaign's own draws.
        pool.start([pool.binary, *self.campaign, "--jobs", 1, "--out", "alone"], "alone", self.folder).wait(
            0, 1
        )
        self.drawn = [None, *(self.signs / "begun").read_text().split()[::2]]
        (self.folder / "data/unlucky.txt").write_text(self.drawn[4])
        pool.start([pool.binary, *self.campaign, "--out", "alone"], "alone", self.folder).wait(1)
        (self.signs / "begun").write_text("")
        (self.signs / "pooled").touch()
        self.out = self.folder / "pooled"

    def submit(self, *options, **more):
        return self.pool.submit(*self.campaign, *options, "--out", self.out, cwd=self.folder, **more)

    def hold(self, *seeds):
        """Only these wait from now on."""
        wanted = {self.signs / f"hold-{self.drawn[seed]}" for seed in seeds}
        for sign in wanted:
            sign.touch()
        for sign in set(self.signs.glob("hold-*")) - wanted:
            sign.unlink()

    def have(self, seed, code):
        (self.signs / f"do-{self.drawn[seed]}").write_text(code)

    def machines_of(self, seed):
        """That have begun it."""
        lines = map(str.split, (self.signs / "begun").read_text().split("\n")[:-1])
        return [machine for number, machine in lines if number == self.drawn[seed]]

    def await_start(self, seed, times=1):
        return eventually(lambda: self.machines_of(seed)[times - 1 :], f"start {times} of seed {seed}", 300)[
            0
        ]

    def expect_one_machines_results(self, submit):
        submit.wait(1)
        assert results_of(self.out) == results_of(self.folder / "alone")
