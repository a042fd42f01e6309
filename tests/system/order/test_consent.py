"""Which vehicles end each message with its sender's consent, and that they lose no proof by it."""

import itertools
import json
import re

import pytest
from inputs import CORPUS, files_of
from sketches import stream, with_consent, write_vehicle

COMPUTERS = ["c0", "c1", "c2"]
STOCK = 'hardware = {adapter = "stock"}'


@pytest.fixture
def analysis(kestrel):
    return lambda *arguments: json.loads(kestrel("analyze", *arguments, "--json", status=None).stdout)


@pytest.mark.parametrize(
    "head, period_ms, rule",
    [
        ("", 10, "consent"),
        ("", 0.4, "veto"),
        ("data_bitrate = 4_000_000", 10, "consent"),
        ("hardware = {tx_mailboxes = 1}", 10, "veto"),  # which is never proved
        (STOCK, 20, "consent"),
        (STOCK, 1, "veto"),
    ],
)
def test_analyze_names_the_rule(kestrel, analysis, tmp_path, head, period_ms, rule):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], stream("rate", "imu", period_ms, "slow"), head=head)
    assert analysis(vehicle)["wrong_bytes"]["rule"] == rule
    words = "only with its sender's consent" if rule == "consent" else "unless its sender vetoes it"
    assert words in kestrel("analyze", vehicle, status=None).stdout


def test_consent_is_given_up_before_any_proof_is(analysis, tmp_path):
    parts = [
        ("--faults", model, "--omissions", k, "--crashes", f)
        for model, k, f in itertools.product(["all", "crashes"], [0, 2], [0, 1])
    ]

    def plan(count, head):
        streams = (stream(f"s{n}", "imu", 100) for n in range(count))
        vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], *streams, head=head)
        found = [analysis(vehicle, *part) for part in parts]
        return found[0]["wrong_bytes"]["rule"], [one["schedulable"] for one in found]

    rules = []
    for count in range(2, 40, 4):
        (rule, proved), (_, otherwise) = plan(count, ""), plan(count, "consent = false")
        assert all(now or not before for now, before in zip(proved, otherwise)), count
        rules.append((rule, otherwise[-1]))
    assert ("consent", True) in rules and ("veto", True) in rules


@pytest.mark.parametrize("head", ["", "data_bitrate = 4_000_000", STOCK])
def test_messages_of_any_size_arrive_with_their_consent(simulate, analysis, tmp_path, head):
    sizes = [0, 1, 4, 5, 8, 9, 27, 28, 29, 64, 256]
    streams = [stream(f"s{n}", COMPUTERS[n % 3], 1000, "slow", bytes=n) for n in sizes]
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], *streams, head=head)
    assert analysis(vehicle)["wrong_bytes"]["rule"] == "consent"
    summary = simulate(vehicle, "--duration", 3)
    assert summary["accepted"] == summary["submitted"] == 3 * len(sizes)


@pytest.mark.parametrize(
    "head, period_ms, size",
    [
        ("", 10, 7),
        (STOCK, 20, 7),
        ("", 0.4, 5),
        ("bitrate = 250_000", 100, 5),
        ("data_bitrate = 4_000_000", 10, 8),
    ],
)
def test_a_vouch_has_more_hash_where_there_is_room(kestrel, tmp_path, head, period_ms, size):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], stream("rate", "imu", period_ms, "slow"), head=head)
    trace = kestrel("run", vehicle, "--duration", 0.1, "--in-process", "--trace", "--out", tmp_path / "run")
    payloads = re.findall(r"#(?:#.)?([0-9A-F]+) +(?:vouch|beat) ", trace.stdout)
    assert {len(payload) // 2 for payload in payloads} == {size}


@pytest.mark.parametrize(
    "name",
    [
        name
        for name, entry in CORPUS.items()
        if "consent = false" in files_of(name)[0].read_text()
        and not entry.keys() & {"loses_data", "known_loss"}
    ],
)
def test_a_stored_run_of_the_veto_keeps_every_promise_with_consent(simulate, tmp_path, name):
    """Its faults are timed for other frames, so it keeps the veto in tests/corpus."""
    vehicle, scenario = files_of(name)
    simulate(with_consent(vehicle, tmp_path), scenario)


@pytest.mark.parametrize("sensors, rule", [(1, "consent"), (12, "veto")])
def test_stock_nodes_that_release_together_keep_their_deadlines(simulate, analysis, tmp_path, sensors, rule):
    nodes = [f"s{n}" for n in range(sensors)]
    streams = [stream(f"{node}.{n}", node, 250, offset_ms=0) for node in nodes for n in range(4)]
    vehicle = write_vehicle(tmp_path, COMPUTERS, nodes, *streams, head=f"bitrate = 250_000\n{STOCK}")
    vehicle.write_text(vehicle.read_text().replace("control = 10", "control = 52"))
    assert analysis(vehicle)["wrong_bytes"]["rule"] == rule
    assert simulate(vehicle, "--duration", 1)["late"] == 0
