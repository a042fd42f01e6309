"""A breach outlasts its evidence: neither a retention limit nor a new disk makes a run pass."""

import json
import signal

import pytest
from running import Running, eventually
from runs import page_data, summary_of
from sketches import stream, write_vehicle
from stored import changed, forge_entry

# A segment is sealed, and the limit raised, about every 3.2 s.
PAST_THE_LIMIT = 3.6
ALL_OLD = '{{kind="power_cycle", disk="old", nodes=["a", "b", "c"], for_ms={}, at_ms=200}}'


@pytest.fixture
def unlimited(tmp_path):
    large = stream("s", "n", 0.8, "slow", bytes=256)
    return write_vehicle(tmp_path, ["a", "b", "c"], ["n"], large, head="data_bitrate = 10_000_000")


@pytest.fixture
def limited(unlimited, tmp_path):
    return changed(
        unlimited, tmp_path / "v.toml", "[classes]", "[hardware]\ndisk_retention_s = 0.3\n[classes]"
    )


@pytest.fixture
def fly(kestrel, tmp_path):
    def run(vehicle, seconds, *options, status=1):
        arguments = "--duration", seconds, "--in-process", "--out", tmp_path / "run"
        return kestrel("run", vehicle, *arguments, *options, status=status)

    return run


def breaches_in(summary):
    return {one["check"]: one for promise in summary["promises"].values() for one in promise["first"]}


def breaches_by_every_command(kestrel, run):
    summary = summary_of(run)
    assert json.loads(kestrel("check", run, "--json", status=1).stdout)["promises"] == summary["promises"]
    for window in [], ["--to-ms", 1e9]:
        (page,) = page_data(kestrel, run, *window)["runs"]
        assert breaches_in(page["summary"]) == breaches_in(summary)
    return breaches_in(summary)


@pytest.mark.parametrize("parts", [[0.8 + PAST_THE_LIMIT], [0.5, PAST_THE_LIMIT]])
def test_a_loss_counts_though_it_is_past_the_limit_when_the_computers_return(
    kestrel, fly, limited, tmp_path, parts
):
    for seconds, options in zip(parts, [["--inject", ALL_OLD.format(600)], ["--resume"]]):
        fly(limited, seconds, "--keep", 1, *options)
    assert breaches_by_every_command(kestrel, tmp_path / "run")["lost"]["t"] == 200_000
    assert "found earlier" in kestrel("log", tmp_path / "run", status=1).stderr


@pytest.mark.parametrize("away_s", [0, 14])
def test_wrong_bytes_are_found_before_the_limit_drops_them(kestrel, fly, limited, tmp_path, away_s):
    fly(limited, 0.2, status=0)
    position = forge_entry(tmp_path / "run/disks/node-01/00000000.klog")
    crash = f'{{kind="crash", node="b", at_ms=100, restart_after_ms={10 + 1000 * away_s}}}'
    fly(limited, away_s + PAST_THE_LIMIT, "--resume", "--keep", 1, "--inject", crash)
    assert json.loads(kestrel("log", tmp_path / "run", status=1).stdout.partition("\n")[0])["pos"] > position
    what = breaches_by_every_command(kestrel, tmp_path / "run")["changed"]["what"]
    assert what.startswith("b's disk held") and what.endswith(f"at position {position}")


@pytest.mark.parametrize("off_first", [False, True])
def test_wrong_bytes_are_found_before_their_disk_is_replaced(kestrel, fly, unlimited, tmp_path, off_first):
    fly(unlimited, 0.2, status=0)
    forge_entry(tmp_path / "run/disks/node-01/00000000.klog")
    faults = ['{kind="crash", node="b", at_ms=50}'] * off_first
    faults += ['{kind="power_cycle", nodes=["b"], disk="empty", at_ms=100, for_ms=5}']
    fly(unlimited, 0.3, "--resume", "--inject", ",".join(faults))
    assert "changed" in breaches_by_every_command(kestrel, tmp_path / "run")


def test_what_the_end_of_a_part_found_outlasts_a_repair_by_hand(kestrel, fly, unlimited, tmp_path):
    segment = tmp_path / "run/disks/node-01/00000000.klog"
    fly(unlimited, 0.2, status=0)
    forge_entry(segment)
    fly(unlimited, 0.1, "--resume")
    found = breaches_in(summary_of(tmp_path / "run"))
    forge_entry(segment)  # which undoes it
    for _ in range(2):
        fly(unlimited, 1.5, "--resume", "--keep", 1)
        assert breaches_by_every_command(kestrel, tmp_path / "run") == found


def test_damage_to_every_copy_is_found_before_the_limit_drops_it(kestrel, fly, limited, tmp_path):
    """A start checks only the newest segments, and the limit passes the oldest before any scrub has."""
    vehicle = changed(limited, tmp_path / "long.toml", "retention_s = 0.3", "retention_s = 14")
    fly(vehicle, 14, status=0)
    for segment in tmp_path.glob("run/disks/*/00000000.klog"):
        with segment.open("r+b") as file:
            file.write(bytes(20_000))
    kestrel("check", tmp_path / "run", status=1)
    fly(vehicle, PAST_THE_LIMIT, "--resume")
    assert "lost" in breaches_by_every_command(kestrel, tmp_path / "run")


def test_a_fleet_and_its_merge_forget_nothing(kestrel, limited, tmp_path):
    fleet = ["fleet", limited, "--vehicles", 2, "--shard", "1/1", "--out", tmp_path / "fleet", "--duration"]
    kestrel(*fleet, 0.2)
    forge_entry(max(tmp_path.glob("fleet/*/disks/node-00/00000000.klog")))
    for seconds in PAST_THE_LIMIT, 0.1:
        kestrel(*fleet, seconds, "--resume", status=1)
    kestrel("merge", tmp_path / "fleet", status=1)


def test_a_breach_that_status_has_shown_outlasts_a_kill(binary, kestrel, fly, unlimited, tmp_path):
    run = tmp_path / "run"
    fly(unlimited, 0.2, status=0)
    forge_entry(run / "disks/node-01/00000000.klog")
    swap = '{kind="crash", node="b", disk="empty", at_ms=10, restart_after_ms=5}'
    for faults in ["--inject", swap], []:
        arguments = ["run", unlimited, "--duration", 3600, "--realtime", "--resume", "--out", run, *faults]
        with Running(binary, [*arguments, "--in-process"], run, tmp_path / "run.log") as running:
            eventually(lambda: (running.status() or {}).get("violations"), "the breach")
            running.process.send_signal(signal.SIGKILL)
            running.process.wait()
        kestrel("check", run, status=1)
