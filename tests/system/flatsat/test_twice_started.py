"""A node that is started again, with a folder of its own, as on a spare board."""

from benches import ON_X86, VEHICLE, run_on_bench

pytestmark = ON_X86
NO_SEGMENT = VEHICLE.partition("segment =")[0] + (
    'node = [{name = "fc-a", role = "computer"}, {name = "fc-b", role = "computer"},'
    '{name = "fc-c", role = "computer"}, {name = "gw"}]\n'
    'stream = [{name = "speed", sender = "gw", class = "control", bytes = 8, period_ms = 20}]'
)
AGAIN = """again() {
  timeout 3 kestrel node --can vcan0 /in/vehicle.toml $1 --dir $2 2>$2.said; echo $? >>$2.said
}
"""
OUT = "no longer a member"


def test_the_newcomer_is_refused_and_nobody_notices(binary, kestrel, tmp_path):
    script = """start $all; sleep 1; again gw sensor; again fc-c computer
        sleep 0.3; cat *.log >so-far; stop TERM $all"""
    out = run_on_bench(binary, tmp_path, AGAIN + script, NO_SEGMENT)
    for folder, node in ("sensor", "gw"), ("computer", "fc-c"):
        assert (
            (out / f"{folder}.said")
            .read_text()
            .endswith(f"another {node} is running on this bus; stop that one first\n2\n")
        )
        assert not list((out / folder).glob("nodes/*/life-*"))
    assert OUT not in (out / "so-far").read_text()
    kestrel("check", out / "run")


def test_one_that_was_paused_gives_way_to_the_spare_that_took_its_place(binary, tmp_path):
    script = """start $all; sleep 1; first=$(cat /tmp/gw); kill -STOP $first; sleep 0.1
        dir=spare; start gw; sleep 0.5; kill -CONT $first; (sleep 1; kill -KILL $first) &
        wait $first; echo $? >first.status; sleep 0.3; cp fc-a.log so-far; stop TERM $all"""
    out = run_on_bench(binary, tmp_path, script, NO_SEGMENT)
    assert (out / "first.status").read_text() == "2\n" and "another gw is running" in (
        out / "gw.log"
    ).read_text()
    views = (out / "so-far").read_text()
    assert views.endswith("fc-a, fc-b, fc-c, gw\n") and OUT not in views


def test_of_two_that_start_together_one_stays(binary, tmp_path):
    script = """start $computers; sleep 0.5; again gw one & again gw other & sleep 1
        cp fc-a.log so-far; cat one.said other.said >both; stop TERM $computers"""
    out = run_on_bench(binary, tmp_path, AGAIN + script, NO_SEGMENT)
    assert (out / "both").read_text().count("another gw is running") == 1
    views = (out / "so-far").read_text()
    assert OUT not in views and views.endswith("fc-a, fc-b, fc-c, gw\n")


def test_a_paused_one_gives_way_although_its_queue_overflowed_before_the_spare_started(binary, tmp_path):
    script = """start $all; sleep 1; first=$(cat /tmp/gw); kill -STOP $first; sleep 1.5
        dir=spare; start gw; sleep 0.5; kill -CONT $first; (sleep 1; kill -KILL $first) &
        wait $first; echo $? >first.status; sleep 0.3; cp fc-a.log so-far; stop TERM $all"""
    out = run_on_bench(binary, tmp_path, script, NO_SEGMENT)
    views = (out / "so-far").read_text()
    assert (out / "first.status").read_text() == "2\n"
    assert views.endswith("fc-a, fc-b, fc-c, gw\n") and OUT not in views
