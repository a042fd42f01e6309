"""A run never writes to the user's files, and keeps all that its programs wrote, however it is flown."""

import os
import resource
import shutil
import signal
import stat
import subprocess
import sys

import pytest
from known import known_breach
from preload import preload
from running import eventually

VEHICLE = """bound = {crashes = 0}
classes = {control = 20}
node = [{name = "fc", role = "computer"}, {name = "unit", program = ["unit.py"]}]
stream = [{name = "tick", sender = "fc", class = "control", bytes = 4, period_ms = 10}]
"""
HEAD = f"#!{sys.executable} -S\nimport kestrel, os, shutil, time\nfrom pathlib import Path\n"
CAMPAIGN = "campaign vehicle.toml --duration 0.1 --examples 0 --seeds 2 --jobs 1".split()
FLEET = "fleet vehicle.toml --duration 0.1 --vehicles 1".split()
# With where each keeps its last run's files.
WAYS = {
    "campaign": ([*CAMPAIGN, "--no-random-faults"], "files/seed-2"),
    "branches": ([*CAMPAIGN, "--around", "stream:tick", "--kinds", "flip"], "files/seed-2"),
    "fleet": (FLEET, "vehicle-001/working-files"),
}
COUNTED = ["marked", "state/boots", "large", "crowd/299", "far/boots", "twin", "parent/boots"]
# It leaves no kind of name as it was, and a second boot finds it all.
AWKWARD = f"""
if not os.path.exists("spool"):
    assert os.path.getsize("empty") == 0 and not os.path.exists("../new")
    for name in {COUNTED} + ["empty", "../new", Path(__file__).with_name("beside")]:
        with open(name, "a") as file:
            file.write("x")
    os.mkdir("spool", 0o710), os.symlink("spool", "current"), os.rename("catalogue", "catalogue.old")
    os.replace("update.cfg", "active.cfg"), os.chmod("modest", 0o600), shutil.rmtree("inbox")
    open("own.py", "w").write("VERSION = 2")
import own
assert all(open(name).read().endswith("0x") for name in {COUNTED} + ["state-v2/boots", "other-twin"])
assert open("../new").read() == open("beside").read() == "x" and own.VERSION == 2
assert os.readlink("current") == "spool" and os.stat("current").st_mode & 0o777 == 0o710
assert os.path.getsize("catalogue.old") == 2 << 20 and open("active.cfg").read() == "new"
assert os.stat("modest").st_mode & 0o777 == 0o600 and os.path.samefile("twin", "other-twin")
assert not any(map(os.path.lexists, ["inbox", "catalogue", "update.cfg", "../boots"]))
"""


def contents(folder):
    def of(path):
        mode = path.lstat().st_mode
        return mode, os.readlink(path) if stat.S_ISLNK(mode) else stat.S_ISREG(mode) and path.read_bytes()

    return {path: of(path) for path in folder.rglob("*")}


class Desk:
    """A working directory in a folder of the user's, and results beside that."""

    def __init__(self, kestrel, environment, tmp_path):
        self.kestrel, self.environment = kestrel, environment
        self.home, self.folder, self.out = tmp_path / "home", tmp_path / "home/desk", tmp_path / "out"
        self.put({"vehicle.toml": VEHICLE})

    def put(self, files, folder=None):
        for name, text in files.items():
            file = (folder or self.folder) / name
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text(text)

    def program(self, text):
        self.put({"unit.py": f"{HEAD}{text}\nkestrel.run(kestrel.Application())\n"})
        (self.folder / "unit.py").chmod(0o755)

    def fly(self, *words, status=0, **variables):
        env = self.environment | variables
        return self.kestrel(*words, "--out", self.out, cwd=self.folder, env=env, status=status)

    def clutter(self):
        self.program(AWKWARD)
        self.put({f"crowd/{number}": "0" for number in range(300)})
        self.put(dict.fromkeys(["marked", "state-v2/boots", "../far/boots", "twin", "parent/boots"], "0"))
        self.put({"large": "0" * (2 << 20), "catalogue": "0" * (2 << 20), "empty": "", "modest": ""})
        self.put({"active.cfg": "old", "update.cfg": "new", "inbox/a/b": "", "own.py": "VERSION = 1"})
        for name in "active.cfg", "update.cfg":
            os.utime(self.folder / name, (1_700_000_000,) * 2)
        (self.folder / "marked").chmod(0o755)
        (self.folder / "state").symlink_to("state-v2")
        (self.folder / "far").symlink_to(self.home / "far")
        os.link(self.folder / "twin", self.folder / "other-twin")


@pytest.fixture
def desk(kestrel, environment, tmp_path):
    return Desk(kestrel, environment, tmp_path)


@pytest.mark.parametrize("way", WAYS)
def test_every_kind_of_change_is_the_runs_own_and_is_kept(desk, way):
    desk.clutter()
    before = contents(desk.home)
    words, kept = WAYS[way]
    for more in [[]] + [["--resume"]] * 2 * (way == "fleet"):
        desk.fly(*words, *more)
        assert contents(desk.home) == before
        files = desk.out / kept
        assert (files / "parent/boots").read_text() == (files / "parent_/far/boots").read_text() == "0x"
        assert (files / "current").is_symlink() and (files / "spool").is_dir()
        assert [file.name for file in (files / "crowd").iterdir()] == ["299"]


def test_a_pool_keeps_the_same_files(desk, make_pool):
    desk.program(
        "assert not open('empty').read() and open('../table').read() == 't'\n"
        "for name in 'empty', 'unsent', 'new', b'\\xff':\n    open(name, 'wb').write(b'\\0' * 300_000)\n"
        "assert len(open('unsent').read()) == 300_000\n"
        "os.mkdir('spool'), os.symlink('spool', 'current')"
    )
    desk.put({"empty": "", "unsent": "of an earlier run", "../table": "t"})
    pool = make_pool()
    pool.servers[0].start(cores=2)
    for way, (words, kept) in WAYS.items():
        found = []
        for more in [], ["--pool"]:
            desk.out = desk.out.with_name(f"{way}{len(more)}")
            desk.fly(*words, *more, "--send", "empty", "--send", "../table", **pool.environment)
            files = contents(desk.out / kept).items()
            found.append({path.name: held for path, (_, held) in files if path.name != "current"})
        assert found[0] == found[1] and len(found[0]["unsent"]) == 300_000


USES = {
    "../../results": "open('../../results/log', 'a').write('x')",
    "huge": "os.path.exists('huge') and open('huge', 'r+').write('x')",
    "crowd": "assert sum(len(names) for _, _, names in os.walk('.')) > 2100",
    "renamed": "os.rename('huge', 'renamed')",
}


@pytest.mark.parametrize(
    "way, name", [*((way, "../../results") for way in WAYS), *(("campaign", name) for name in list(USES)[1:])]
)
def test_the_use_of_what_was_not_copied_is_refused_until_it_is_sent(desk, way, name):
    desk.program(USES[name])
    desk.put(
        {"../../results/log": "mine"} | {f"crowd/{number}": "" for number in range(2100 * (name == "crowd"))}
    )
    if name in ("huge", "renamed"):
        desk.put({"huge": "0" * (33 << 20)})
    before = contents(desk.home)
    said = desk.fly(*WAYS[way][0], status=2).stderr
    assert f" {name}, which is not in its copy" in said and "give it to --send" in said
    desk.fly(*WAYS[way][0], "--send", name.replace("renamed", "huge"))
    assert contents(desk.home) == before and (desk.folder / "../../results/log").read_text() == "mine"


def test_a_pooled_vehicle_that_uses_a_stand_in_is_not_blamed(desk, make_pool):
    late = """
class Late(kestrel.Application):
    def on_start(self):
        self.node.set_timer(500 * kestrel.MS)
    def on_timer(self):
        open(".git/HEAD")
kestrel.run(Late()), os._exit(0)"""
    desk.program(late)
    desk.put({".git/HEAD": ""})
    pool = make_pool()
    pool.servers[0].start(cores=1)
    words = "fleet vehicle.toml --duration 0.6 --vehicles 1 --pool".split()
    said = desk.fly(*words, status=2, **pool.environment).stderr
    assert "LOST: a program uses .git" in said and "PROGRAM FAILED" not in said


def test_a_use_is_noticed_on_a_volume_that_keeps_no_times_of_access(desk, binary, own_mounts):
    desk.program("os.path.exists('.git/HEAD')")
    desk.put({".git/HEAD": ""})
    desk.out.mkdir()
    mount = [*own_mounts, "sh", "-c", 'mount -t tmpfs -o noatime none "$0" && exec "$@"', desk.out]
    command = [*mount, binary, *WAYS["campaign"][0], "--out", desk.out]
    ended = subprocess.run(command, cwd=desk.folder, env=desk.environment, capture_output=True, text=True)
    assert ended.returncode == 2 and "a program uses .git, which" in ended.stderr


def test_too_much_to_send_is_refused_at_once(desk):
    desk.program("")
    with open(desk.folder / "huge", "w") as huge:
        huge.truncate((1 << 30) + 1)
    assert "huge is too large to copy" in desk.fly(*WAYS["campaign"][0], "--send", "huge", status=2).stderr


def test_a_failed_copy_is_an_error(desk, binary):
    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (900_000,) * 2)

    desk.program("open('image', 'r+').write('x')")
    desk.put({"image": "0" * 1_000_000})
    command = [binary, *WAYS["campaign"][0], "--out", desk.out]
    ended = subprocess.run(
        command, cwd=desk.folder, env=desk.environment, preexec_fn=limit_files, capture_output=True, text=True
    )
    assert ended.returncode == 2 and "cannot copy the working directory" in ended.stderr
    assert (desk.folder / "image").read_text()[0] == "0"


@pytest.fixture
def flying(desk, binary, tmp_path):
    """A fleet whose program has written `result`, and hangs in its start until the fleet is killed."""

    def start(words, before=""):
        ready = tmp_path / "ready"
        desk.program(
            f"{before}\nif 'HANG' in os.environ:\n"
            f"    open('result', 'w').write('first'), open('{ready}', 'w'), time.sleep(999)"
        )
        env = desk.environment | {"HANG": ""}
        started.append(subprocess.Popen([binary, *words, "--out", desk.out], cwd=desk.folder, env=env))
        eventually(ready.exists, "the program's start")
        return started[-1]

    started = []
    yield start
    for command in started:
        command.kill()
        command.wait()


def test_a_slow_trial_start_leaves_the_real_directory_alone(desk, flying):
    desk.put({"log": "mine"})
    campaign = flying(WAYS["campaign"][0], "os.rename('log', 'log.1'), time.sleep(2.3), open('log', 'w')")
    campaign.kill()
    assert sorted(os.listdir(desk.folder)) == ["log", "unit.py", "vehicle.toml"]
    assert (desk.folder / "log").read_text() == "mine"


def test_a_copy_is_private_and_a_new_fleet_keeps_a_killed_ones_files(desk, flying):
    desk.put({"keys/key": "secret"})
    desk.home.chmod(0o700)
    (desk.folder / "keys").chmod(0o750)
    fleet = flying(FLEET, "open('keys/key', 'a').write('!')")
    assert (desk.out / ".vehicle-001.working").stat().st_mode & 0o777 == 0o700
    fleet.kill()
    eventually(lambda: desk.fly(*FLEET, status=None).returncode == 0, "the killed fleet's end")
    kept = desk.out / "earlier/001/vehicle-001/working-files"
    assert (kept / "result").read_text() == "first" and (kept / "keys/key").read_text() == "secret!"
    assert [path.stat().st_mode & 0o777 for path in (kept, kept / "keys")] == [0o700, 0o750]


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_flight_that_lacked_a_file_is_not_resumed(desk, flying, is_killed):
    desk.put({".git/HEAD": ""})
    guess = "os.path.exists('state') or open('state', 'w').write(str(os.path.exists('.git/HEAD')))"
    desk.program("")
    desk.fly(*FLEET)
    if is_killed:
        flying([*FLEET, "--resume"], guess).kill()
    else:
        desk.program(guess)
        desk.fly(*FLEET, "--resume", status=2)
    resume = *FLEET, "--resume", "--send", ".git"
    eventually(lambda: "cannot be trusted" in desk.fly(*resume, status=2).stderr, "the refusal")


def test_a_script_behind_a_link_runs_from_the_copy(desk):
    desk.program("open(Path(__file__).with_name('boots'), 'a').write('x')")
    desk.put({"vehicle.toml": VEHICLE.replace("unit.py", "fsw/unit.py"), "../fsw/boots": ""})
    (desk.folder / "unit.py").rename(desk.home / "fsw/unit.py")
    (desk.folder / "fsw").symlink_to("../fsw")
    desk.fly(*WAYS["campaign"][0])
    assert (desk.home / "fsw/boots").read_text() == ""
    assert (desk.out / "files/seed-2/parent/fsw/boots").read_text() == "x"


@pytest.mark.parametrize("way", ["campaign", "fleet"])
def test_a_write_through_a_mapping_is_kept_on_any_volume(desk, other_volume, way):
    desk.program("import mmap\nimage = mmap.mmap(os.open('image', os.O_RDWR), 0)\nimage[0] += 1")
    desk.put({"image": "0"})
    desk.out = other_volume / "out"
    desk.fly(*WAYS[way][0])
    assert (desk.out / WAYS[way][1] / "image").read_text() == "1"


def test_a_resume_syncs_what_it_restores_and_what_it_keeps(desk, tmp_path):
    desk.program("os.path.exists('gain') or open('gain', 'w').write('7')")
    desk.fly(*FLEET)
    desk.fly(
        *FLEET, "--resume", SPY_LOG=str(tmp_path / "syncs"), SPY_ALL_SYNCS="", **preload("sync_spy", tmp_path)
    )
    synced = (tmp_path / "syncs").read_text()
    places = [synced.index(name) for name in ("desk/gain", "desk/unit.py", ".working/draft", "kept/gain")]
    assert max(places[:2]) < places[2] < places[3]


def cbor(value):
    if isinstance(value, int):
        return b"\x3b" + (-1 - value).to_bytes(8, "big")  # a file's time, which counts from 2174
    if isinstance(value, str):
        return b"\x79" + len(value).to_bytes(2, "big") + value.encode()
    if isinstance(value, list):
        return bytes([0x80 + len(value)]) + b"".join(map(cbor, value))
    return bytes([0xA0 + len(value)]) + b"".join(cbor(key) + cbor(one) for key, one in value.items())


@pytest.mark.parametrize("left", ["ended", "killed", "killed, with an empty list"])
def test_the_files_of_a_fleet_of_0_8_0_are_resumed(desk, left):
    desk.program("")
    desk.put({"flag": "", "given": "old", "../results/mine": "mine"})
    desk.fly(*FLEET)
    if left == "ended":
        files = {"boots": "x", "parent/results/its": "x", ".kestrel-deleted": "flag\0"}
        desk.put(files, desk.out / "vehicle-001/working-files")
    else:
        root, top = desk.out / ".vehicle-001.working", f"kestrel-copy{desk.folder}"
        desk.put({"boots": "x", "../results/its": "x", "given": "old"}, root / top)
        (root / top / "unit.py").symlink_to(desk.folder / "unit.py")
        written = (root / top / "given").stat().st_mtime_ns - 6_437_664_000 * 10**9
        names = {"top": top, "copies": {"given": written}, "names": ["flag", "given", "unit.py"]}
        (root / "copies").write_bytes(cbor(names) * (left == "killed"))
    desk.put({"given": "new"})
    check = "assert open('boots').read() == open('../results/its').read() == 'x'"
    exact = " and open('given').read() == 'new' and not os.path.exists('flag')"
    desk.program(check + exact * ("empty" not in left))
    before = contents(desk.home)
    desk.fly(*FLEET, "--resume")
    assert contents(desk.home) == before


@pytest.mark.known_failure("only a program that follows a stand-in is noticed")
def test_a_walk_that_follows_no_links_does_not_pass_for_lack_of_a_file(desk):
    desk.program("assert not any(one.is_file(follow_symlinks=False) for one in os.scandir('cases'))")
    desk.put({"cases/huge": ""})
    os.truncate(desk.folder / "cases/huge", 33 << 20)
    status = desk.fly(*WAYS["campaign"][0], status=None).returncode
    with known_breach():
        assert status != 0


@pytest.mark.known_failure("a copy's path is longer than its original's")
def test_a_script_can_bind_a_socket_beside_itself(desk):
    name = "s" * max(1, 107 - len(f"{desk.folder}/"))  # the longest that its real folder allows
    desk.program(f"import socket\nsocket.socket(socket.AF_UNIX).bind(os.path.dirname(__file__) + '/{name}')")
    status = desk.fly(*WAYS["campaign"][0], status=None).returncode
    with known_breach():
        assert status == 0


@pytest.mark.parametrize("way", WAYS)
def test_a_script_outside_the_working_directory_shares_nothing_beside_itself(desk, way):
    desk.program('open(Path(__file__).with_name("booted"), "x").close()')
    (desk.home / "tools").mkdir()
    (desk.folder / "unit.py").rename(desk.home / "tools/unit.py")
    desk.put({"vehicle.toml": VEHICLE.replace("unit.py", str(desk.home / "tools/unit.py"))})
    desk.fly(*WAYS[way][0])
    assert os.listdir(desk.home / "tools") == ["unit.py"]


@pytest.mark.known_failure("compiled-program-is-shared")
def test_a_compiled_program_shares_nothing_beside_itself(desk):
    desk.program("")
    shutil.copy("/bin/sh", desk.folder / "shell")
    writes = 'touch "$(readlink /proc/$$/exe).booted"; exec ./unit.py'
    desk.put({"vehicle.toml": VEHICLE.replace('"unit.py"', f"'shell', '-c', '{writes}'")})
    desk.fly(*WAYS["campaign"][0])
    with known_breach():
        assert not (desk.folder / "shell.booted").exists()
