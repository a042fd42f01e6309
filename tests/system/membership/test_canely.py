"""The examples in examples/canely, and CANELy's membership, judged from the history."""

import json
from collections import defaultdict

import pytest

CANELY = ["edcan", "relcan", "totcan"]
SURVIVORS = ["fc-a", "fc-b", "fc-c", "imu"]


@pytest.fixture
def run(kestrel, root, tmp_path):
    """Runs an example, or the faults given as text, and returns the history."""

    def run(protocol, example=None, faults="", status=0, vehicle="examples/canely/vehicle.toml", mode=()):
        scenario = root / f"examples/canely/{example}.toml" if example else tmp_path / "scenario.toml"
        if not example:
            scenario.write_text(f"duration_s = 0.5\nseed = 1\n{faults}")
        out = tmp_path / f"{protocol}{len(mode)}"
        kestrel("run", root / vehicle, scenario, "--protocol", protocol, "--out", out, *mode, status=status)
        return [json.loads(line) for line in kestrel("history", out).stdout.splitlines()]

    return run


def deliveries(history):
    by_node = defaultdict(list)
    for line in history:
        if line["ev"] == "deliver":
            by_node[line["node"]].append((line["stream"], line["data"]))
    return by_node


def views(history, node):
    return [line for line in history if line["ev"] == "view" and line["node"] == node]


def struck_message(history):
    first = next(x for x in history if x["ev"] == "submit" and x["node"] == "tank" and x["t"] >= 100_000)
    return first["stream"], first["data"]


def copies_at_survivors(history):
    return [deliveries(history)[node].count(struck_message(history)) for node in SURVIVORS]


@pytest.mark.parametrize(
    "protocol, copies",
    [("native", [1, 0, 1, 1]), ("edcan", [1, 1, 1, 1]), ("relcan", [1, 1, 1, 1]), ("totcan", [0, 0, 0, 0])],
)
def test_a_last_bit_error_and_a_sender_crash_split_only_native(run, protocol, copies):
    assert copies_at_survivors(run(protocol, "sender-crash")) == copies


@pytest.mark.parametrize("protocol, orders", [("edcan", 2), ("relcan", 2), ("totcan", 1)])
def test_totcan_orders_what_relcan_does_not(run, protocol, orders):
    history = run(protocol, "reorder")
    assert copies_at_survivors(history) == [1, 1, 1, 1]
    assert len({tuple(deliveries(history)[node]) for node in SURVIVORS}) == orders


def test_native_duplicates_a_retried_frame(run):
    assert copies_at_survivors(run("native", "reorder")) == [2, 1, 2, 2]


@pytest.mark.parametrize(
    "protocol, at_fc_b, status", [("native", 0, 0), ("edcan", 1, 0), ("relcan", 0, 1), ("totcan", 0, 1)]
)
def test_two_flips_break_relcan_and_totcan(run, protocol, at_fc_b, status):
    assert copies_at_survivors(run(protocol, "two-flips", status=status)) == [1, at_fc_b, 1, 1]


@pytest.mark.parametrize("protocol", CANELY)
@pytest.mark.parametrize(
    "fault",
    [
        'kind = "crash"\nrestart_after_ms = 1',
        'kind = "crash"\nrestart_after_ms = 100',
        'kind = "pause"\nfor_ms = 100',
        'kind = "link_down"\nbus = "a"\nfor_ms = 100',
        'kind = "bus_off"\nbus = "a"\nfor_ms = 100',
    ],
)
def test_a_failed_node_leaves_every_view_in_20_ms_and_comes_back(run, protocol, fault):
    history = run(protocol, faults=f'[[fault]]\nnode = "tank"\nat_ms = 105\n{fault}', mode=["--in-process"])
    for node in SURVIVORS:
        _, without, again = views(history, node)
        assert sorted(without["members"]) == SURVIVORS and without["t"] <= 125_000
        assert len(again["members"]) == 5
    last = [(x["stream"], x["data"]) for x in history if x["ev"] == "submit" and x["node"] == "tank"][-1]
    assert all(deliveries(history)[node].count(last) == 1 for node in SURVIVORS)


def test_native_reloads_what_bus_off_took_from_its_mailboxes(run):
    fault = '[[fault]]\nkind = "bus_off"\nnode = "tank"\nbus = "a"\nat_ms = 105\nfor_ms = 30'
    history = run("native", faults=fault, mode=["--in-process"])
    last = [(x["stream"], x["data"]) for x in history if x["ev"] == "submit" and x["node"] == "tank"][-1]
    assert all(deliveries(history)[node].count(last) == 1 for node in SURVIVORS)


@pytest.mark.parametrize("protocol", CANELY)
def test_noise_in_the_last_bits_is_masked_past_a_wrap_of_the_sequence_numbers(run, protocol):
    noise = '[[fault]]\nkind = "noise"\nbus = "a"\nframe_error_rate = 0.005\nlast_bit_share = 0.5'
    history = run(protocol, faults=noise, mode=["--in-process", "--duration", "12"])
    submitted = sorted((line["stream"], line["data"]) for line in history if line["ev"] == "submit")
    assert len(submitted) == 2400
    assert all(sorted(deliveries(history)[node]) == submitted for node in SURVIVORS)
