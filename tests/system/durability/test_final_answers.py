"""An answer that is not provisional stays true, whatever happens to the disks before or after."""

import json
import shutil
import sys

import pytest

VEHICLE = """
bound = {crashes = 1}
hardware = {%s}
classes = {control = 20}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "sonar"}, {name = "panel", program = ["./panel.py"]}]
stream = [{name = "ping", sender = "sonar", class = "control", bytes = %d, period_ms = %s},
          {name = "limit", sender = "panel", class = "control", bytes = 100, period_ms = 90, min_gap_ms = 10}]
"""
# In its first life it sets the limit twice. In each later one it fetches, 100 ms after it has joined.
PANEL = """#!{python}
import json, kestrel

class Panel(kestrel.Application):
    joined, left, answer = False, [b"1" * 100, b"2" * 100], {{"entries": [], "final": True}}

    def on_view(self, view):
        if not self.joined:
            self.joined = True
            self.node.set_timer(self.node.now_ns + (100 if self.node.life > 1 else 5) * kestrel.MS)
    def on_timer(self):
        if self.node.life > 1:
            assert self.node.{call}
        elif self.left:
            self.node.submit("limit", self.left.pop(0))
            self.node.set_timer(self.node.now_ns + 40 * kestrel.MS)
    def on_fetched(self, entry):
        self.answer["entries"].append([entry.position, getattr(entry, "data", b"").hex()])
    def on_provisional(self, position):
        self.answer["final"] = False
    def on_fetch_done(self):
        json.dump(self.answer, open("{answer}", "w"))

kestrel.run(Panel())
"""
FIRST_ERA = "replay(0, 1 << 30)"


def crash(node, at_ms, more=""):
    return f'{{kind = "crash", node = "{node}", at_ms = {at_ms}{more}}}'


@pytest.fixture
def ask(kestrel, environment, tmp_path):
    """ask(CALL, SECONDS, FAULTS...) runs, and gives the panel's last answer, if it had one."""

    def run(call, seconds, *faults, options=(), vehicle=("", 8, 2)):
        answer, program = tmp_path / "answer.json", tmp_path / "panel.py"
        answer.unlink(missing_ok=True)
        program.write_text(PANEL.format(python=sys.executable, call=call, answer=answer))
        program.chmod(0o755)
        (tmp_path / "vehicle.toml").write_text(VEHICLE % vehicle)
        (tmp_path / "faults.toml").write_text(f"duration_s = {seconds}\nfault = [{', '.join(faults)}]")
        kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", *options, cwd=tmp_path, env=environment)
        return json.loads(answer.read_text()) if answer.exists() else None

    return run


def test_a_final_replay_stays_the_same_when_an_old_disk_returns_with_more(ask, kestrel, tmp_path):
    """The power goes at `a` last, so its disk alone has the last few entries. It is out for one start."""
    ask(FIRST_ERA, 0.25, crash("a", 230), *(crash(node, 207) for node in ("b", "c", "sonar", "panel")))
    logged = len(kestrel("log", tmp_path / "run").stdout.splitlines())
    disk = tmp_path / "run/disks/node-00"
    disk.rename(tmp_path / "shelf")
    without = ask(FIRST_ERA, 0.6, options=["--resume"])
    assert without["final"] and 80 < len(without["entries"]) < logged
    shutil.rmtree(disk)
    (tmp_path / "shelf").rename(disk)
    assert ask(FIRST_ERA, 0.6, options=["--resume"]) == without
    assert ask(FIRST_ERA, 0.6, crash("b", 10), options=["--resume"]) == without


@pytest.mark.parametrize("off_ms", [1280, 1330])
@pytest.mark.parametrize(
    "trouble", [[], ['{kind = "disk_full", node = "b", at_ms = 100, for_ms = 4920}']], ids=["", "full"]
)
def test_an_old_disk_that_lacks_nothing_learns_that_its_entries_place_is_closed(
    ask, kestrel, tmp_path, off_ms, trouble
):
    """The power goes while `a` copies what it alone could sync. All have closed the gap after that."""
    tail, vehicle = "replay(2500, 1 << 30)", ("", 8, 0.4)
    faults = [f'{{kind = "sync_fail", node = "{node}", at_ms = 100, for_ms = 1005}}' for node in "bc"]
    faults += [crash(node, 1100, ", restart_after_ms = 10") for node in "bc"]
    faults += [crash(node, off_ms) for node in ("a", "b", "c", "sonar", "panel")]
    ask(tail, off_ms / 1000 + 0.02, *faults, vehicle=vehicle)
    assert 2500 in {json.loads(line)["pos"] for line in kestrel("log", tmp_path / "run").stdout.splitlines()}
    disk = tmp_path / "run/disks/node-00"
    disk.rename(tmp_path / "shelf")
    without = ask(tail, 1, options=["--resume"], vehicle=vehicle)
    assert without == {"entries": [], "final": True}
    shutil.rmtree(disk)
    (tmp_path / "shelf").rename(disk)
    swap = ', restart_after_ms = 50, disk = "empty"'
    # A replay would survey the disks, and so tell the old one.
    ask(
        "now_ns",
        9,
        *trouble,
        crash("c", 1500, swap),
        crash("b", 5000, swap),
        options=["--resume"],
        vehicle=vehicle,
    )
    assert ask(tail, 1, options=["--resume"], vehicle=vehicle) == without


@pytest.mark.parametrize(
    "closer_fails", [[], [crash("b", 0, ", restart_after_ms = 100")]], ids=["", "closer away"]
)
@pytest.mark.parametrize(
    "trouble",
    [['{kind = "disk_full", node = "c"}'], ['{kind = "sync_fail", node = "c"}', crash("c", 60)]],
    ids=["full", "failing and then gone"],
)
def test_final_replays_agree_although_one_disk_could_not_close_the_hole(ask, tmp_path, trouble, closer_fails):
    ask(FIRST_ERA, 0.25, crash("a", 230), *(crash(node, 207) for node in ("b", "c", "sonar", "panel")))
    disk = tmp_path / "run/disks/node-00"
    disk.rename(tmp_path / "shelf")
    answers = [ask(FIRST_ERA, 0.8, *trouble, options=["--resume"])]
    shutil.rmtree(disk)
    (tmp_path / "shelf").rename(disk)
    answers.append(ask(FIRST_ERA, 0.8, *closer_fails, options=["--resume"]))
    shutil.rmtree(disk)
    answers.append(ask(FIRST_ERA, 0.8, options=["--resume"]))
    assert [answer["final"] for answer in answers] == [False, True, True]
    assert answers[1] == answers[2] and len(answers[1]["entries"]) > len(answers[0]["entries"]) > 80


@pytest.mark.parametrize("hardware", ["", "disk_sync_ms = 20"], ids=["quick disks", "slow disks"])
def test_a_replay_across_a_restart_stays_final_when_a_computer_dies_for_good(ask, hardware):
    faults = '{kind = "power_cycle", at_ms = 200, for_ms = 5}', crash("c", 700)
    again = crash("panel", 750, ", restart_after_ms = 10")
    answer = ask(FIRST_ERA, 1.2, *faults, again, vehicle=(hardware, 8, 5))
    assert answer["final"] and len(answer["entries"]) > 30


def test_fetch_latest_is_right_whichever_byte_of_a_disk_is_flipped(ask):
    faults = '{kind = "disk_corrupt", node = "a", at_ms = 150}', crash(
        "panel", 160, ", restart_after_ms = 10"
    )
    for seed in range(1, 13):
        answer = ask("fetch_latest()", 0.4, *faults, options=["--seed", seed], vehicle=("", 8, 100))
        assert answer["final"] and answer["entries"][-1][1] == (b"2" * 100).hex(), seed


def test_dropped_positions_stay_provisional_after_every_disk_is_replaced(ask):
    swaps = [
        crash(node, 19_200 + 2000 * i, ', restart_after_ms = 50, disk = "empty"')
        for i, node in enumerate("abc")
    ]
    faults = '{kind = "power_cycle", at_ms = 300, for_ms = 5}', crash(
        "panel", 25_500, ", restart_after_ms = 10"
    )
    answer = ask("replay(0, 20)", 26, *faults, *swaps, vehicle=("disk_retention_s = 0.1", 250, 5))
    assert answer == {"entries": [], "final": False}


def test_final_replays_agree_when_two_disks_are_exchanged_back_and_forth(ask, tmp_path):
    for at_ms in range(5):
        ask(FIRST_ERA, 0.25, crash("a", 230), *(crash(node, 207) for node in ("b", "c", "sonar", "panel")))
        disk = tmp_path / "run/disks/node-00"
        disk.rename(tmp_path / "own")
        ask(FIRST_ERA, 0.8, '{kind = "disk_full", node = "c"}', options=["--resume"])
        disk.rename(tmp_path / "stand-in")
        (tmp_path / "own").rename(disk)
        answers = [ask(FIRST_ERA, 0.8, crash("b", at_ms, ", restart_after_ms = 300"), options=["--resume"])]
        shutil.rmtree(disk)
        (tmp_path / "stand-in").rename(disk)
        answers.append(ask(FIRST_ERA, 0.8, options=["--resume"]))
        assert len(answers[0]["entries"]) > 80 and (answers[1] == answers[0] or not answers[1]["final"])


def test_final_entries_outlive_a_stand_in_that_returns_and_a_new_disk(ask, tmp_path):
    ask(FIRST_ERA, 0.25, crash("a", 230), *(crash(node, 207) for node in ("b", "c", "sonar", "panel")))
    disk = tmp_path / "run/disks/node-00"
    disk.rename(tmp_path / "own")
    ask(FIRST_ERA, 0.8, '{kind = "disk_full", node = "c"}', options=["--resume"])
    disk.rename(tmp_path / "stand-in")
    (tmp_path / "own").rename(disk)
    first = ask(FIRST_ERA, 0.8, options=["--resume"])
    shutil.rmtree(disk)
    (tmp_path / "stand-in").rename(disk)
    ask(FIRST_ERA, 0.8, options=["--resume"])
    shutil.rmtree(tmp_path / "run/disks/node-02")
    last = ask(FIRST_ERA, 0.8, options=["--resume"])
    assert first["final"] and last["entries"] == first["entries"]


def test_fetch_latest_gives_a_last_message_whose_place_the_other_disks_had_closed(ask, tmp_path):
    ask(FIRST_ERA, 0.25, crash("a", 230), *(crash(node, 207) for node in ("b", "c", "sonar", "panel")))
    silent = '{kind = "crash", node = "sonar", at_power_on = true}'
    disk = tmp_path / "run/disks/node-00"
    disk.rename(tmp_path / "own")
    ask(FIRST_ERA, 0.8, silent, '{kind = "disk_full", node = "a"}', options=["--resume"])
    shutil.rmtree(disk)
    (tmp_path / "own").rename(disk)
    last_ping = ask(FIRST_ERA, 2, silent, options=["--resume"])["entries"][-1]
    latest = ask("fetch_latest()", 0.8, silent, options=["--resume"])
    assert last_ping in latest["entries"] and not latest["final"]
