"""A pooled vehicle's folder comes home however many files it has, and whichever volumes it must cross."""

import os
import shutil
import stat

import pooled_fleets
import pytest
from pooled_fleets import GAUGE, Fleet, is_flying
from running import eventually
from runs import summary_of

# Their names are long, so that few files make a list that no message can carry.
DEEP = "logs/" + "/".join(letter * 250 for letter in "abcdefghijklmn")
FILES = 2400
LITTER = f"""
def litter():
    os.makedirs(folder := os.environ["KESTREL_DIR"] + "/{DEEP}", exist_ok=True)
    for number in range({FILES}):
        pathlib.Path(folder, str(number)).write_bytes(contents(number))
"""
# Some are just around the size of the pieces in which they travel.
CONTENTS = "contents = lambda n: bytes([n % 251]) * ((512 << 10) + n - 1 if n < 3 else n % 7)"


def assert_has_the_litter(run):
    names = {}
    exec(CONTENTS, names)
    found = {int(file.name): file.read_bytes() for file in (run / DEEP).iterdir()}
    assert found == {number: names["contents"](number) for number in range(FILES)}


@pytest.fixture(autouse=True)
def resumable(monkeypatch):
    monkeypatch.setattr(
        pooled_fleets, "GAUGE", GAUGE.replace("self.ticks * kestrel.MS", "self.node.now_ns + kestrel.MS")
    )


def test_a_folder_of_many_files_is_fetched_followed_and_resumed(make_pool, binary):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(
        pool,
        "--vehicles",
        1,
        start=CONTENTS + LITTER,
        tick="self.ticks == 500 and self.node.now_ns < 10**9 and litter()",
    )
    fleet.await_roll(is_flying)
    assert_has_the_litter(pool.folder / pool.kestrel("pool", "fetch", fleet.out).stdout.strip())
    pool.start([binary, "history", fleet.out / "vehicle-001", "--follow"], "follow").says('"deliver"')
    fleet.slow.unlink()
    fleet.command.wait(0)
    assert_has_the_litter(fleet.out / "vehicle-001")
    pool.submit(*fleet.arguments, "--resume", name="resume").wait(0)
    assert_has_the_litter(fleet.out / "vehicle-001")
    eventually(lambda: not list(machine.folder.glob("shelf/*")), "the shelf is cleared", 300)


def test_a_fleet_on_the_pool_is_set_aside_on_another_volume(make_pool, other_volume):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    fleet = Fleet(pool, "--vehicles", 1)
    job = eventually(lambda: pool.status()["jobs"], "the job", 300)[0]["id"]
    assert pool.kestrel("pool", "cancel", job).returncode == 0
    fleet.command.wait(2)
    fleet.slow.unlink()
    charter = (fleet.out / "pool/fleet.json").read_text()
    (fleet.out / "earlier").symlink_to(other_volume)
    pool.add_machine().start()
    pool.submit(*fleet.arguments, "--seed", 9, name="second").wait(0)
    assert (other_volume / "001/pool/fleet.json").read_text() == charter
    assert stat.S_IMODE((other_volume / "001/pool/files").stat().st_mode) == 0o700


def test_a_shelf_a_vehicle_and_the_earlier_runs_may_each_be_on_another_volume(make_pool, other_volume):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    fleet = Fleet(
        pool, "--vehicles", 1, start="pathlib.Path(os.environ['KESTREL_DIR'], 'notes').write_text('up')"
    )
    fleet.slow.unlink()
    machine = pool.add_machine()
    machine.folder.mkdir()
    (machine.folder / ".kestrel-pool").touch()
    for link in machine.folder / "shelf", fleet.out / "vehicle-001":
        (other_volume / link.name).mkdir()
        link.symlink_to(other_volume / link.name)
    machine.start()
    fleet.command.wait(0)
    assert (other_volume / "vehicle-001/notes").read_text() == "up" and not os.listdir(other_volume / "shelf")
    (fleet.out / "vehicle-001").unlink()
    shutil.move(other_volume / "vehicle-001", fleet.out)
    (other_volume / "earlier").mkdir()
    (fleet.out / "earlier").symlink_to(other_volume / "earlier")
    pool.submit(*fleet.arguments, "--resume", name="resume").wait(0)
    assert summary_of(fleet.out)["finished"] == 1 and not os.listdir(other_volume / "earlier")
