"""Data makes room for a refill only while accepted messages are scarce, and only if it is not protected."""

import pytest
from sketches import crash, fault, write_scenario


def swap(node, at_ms):
    return crash(node, at_ms, restart_after_ms=5, disk="empty")


@pytest.fixture
def harmed(simulate, root, tmp_path):
    """harmed(PROTECT, FAULTS...) gives the classes of Kestrel-9 that were late. Every promise must hold."""

    def run(protect, *faults):
        text = (root / "vehicles/kestrel-9.toml").read_text()
        (tmp_path / "nine.toml").write_text(text.replace('protect = "control"', f'protect = "{protect}"'))
        summary = simulate(tmp_path / "nine.toml", write_scenario(tmp_path, 2, *faults))
        assert summary["marks"]["refill"] > 0
        times = summary["max_latency_us"]
        return {name for name, us in times.items() if us > summary["latency_us"][name]["deadline"]}

    return run


def test_a_lost_disk_beside_absent_holders_harms_nothing(harmed):
    assert harmed("attitude", swap("fc-a", 500), swap("fc-b", 500), crash("dh-a", 800)) == set()


def test_computers_that_keep_restarting_with_their_disks_hold_back_no_telemetry(harmed):
    """Each pair goes just after the last has rejoined, so no list of a disk stays true for long."""
    turns = [
        (63.436, 0.01, "fc-a fc-c"),
        (96.763, 120, "dh-a dh-b"),
        (258.309, 0.01, "fc-a fc-b"),
        (306.816, 120, "dh-a fc-c"),
        (481.734, 0.01, "dh-b fc-a"),
        (529.36, 0.01, "fc-b dh-a"),
        (584.359, 120, "dh-b fc-a"),
    ]
    faults = [crash(node, at, restart_after_ms=away) for at, away, pair in turns for node in pair.split()]
    assert harmed("control", fault("flip", 10, bus="a", bit=-3, every_ms=5.4), *faults) <= {
        "bulk"
    }  # beyond the bound


def test_what_the_absent_have_missed_is_copied_in_the_spare_time(harmed):
    away = [fault("link_down", 100, node=node, for_ms=500) for node in ("dh-a", "dh-b")]
    assert harmed("attitude", *away, swap("fc-a", 800)) == set()


@pytest.mark.parametrize(
    "protect, late", [("control", {"telemetry", "bulk"}), ("telemetry", {"bulk"}), ("bulk", set())]
)
def test_more_than_f_lost_disks_cost_every_class_that_is_not_protected(harmed, protect, late):
    assert harmed(protect, swap("fc-a", 500), swap("fc-b", 500), swap("fc-c", 800)) == late
