"""Who comes back after a connection is cut or altered, and who is blamed."""

import os
import signal

import pytest
from proxy import Proxy
from running import eventually, process_state
from runs import summary_of
from spread import Spread, await_life

NODES = {"fc-a", "fc-b", "fc-c", "thermometer", "heater"}
SOON = "def on_start(self): self.node.set_timer(self.node.now_ns + 50 * kestrel.MS)\ndef on_timer(self): "


@pytest.fixture
def spread(binary, environment, tmp_path):
    with Spread(binary, tmp_path, environment) as made:
        yield made


def behind_proxy(spread, vehicle, far, *options):
    """Gives the bus and a proxy, behind which one launcher has the nodes of `far`."""
    run, address = spread.bus(vehicle, *options)
    proxy = spread.enter_context(Proxy(address))
    spread.start("node", run.folder, *(NODES - set(far)))
    spread.start("node", proxy.address, *far, "--dir", spread.folder / "far")
    return run, proxy


def causes(run):
    return [failure["cause"] for failure in summary_of(run.folder)["program_failures"]]


def flip(data):
    return data[:-1] + bytes([data[-1] ^ 1])


def test_a_launcher_comes_back_though_another_has_one_of_its_nodes(spread, heater):
    run, proxy = behind_proxy(spread, heater("pass"), ["fc-c", "thermometer"])
    run.wait_for_view(5)
    os.kill(run.pids()["thermometer"], signal.SIGKILL)
    run.wait_for_view(4)
    spread.start("node", run.folder, "thermometer")
    await_life(run, "thermometer", 2)
    proxy.cut()
    await_life(run, "fc-c", 2)
    await_life(run, "thermometer", 2)
    run.interrupt()


@pytest.mark.parametrize("node", ["heater", "thermometer"])
@pytest.mark.parametrize("whose", ["node", "launcher"])
def test_a_spoilt_handshake_is_tried_again(kestrel, spread, heater, node, whose):
    run, proxy = behind_proxy(spread, heater("pass"), [node])
    run.wait_for_view(5)
    proxy.alterations += [flip, flip]
    if whose == "node":
        kestrel("inject", run.folder, "crash", f"node={node}", "restart_after_ms=10")
    else:
        proxy.cut()
    await_life(run, node, 2)
    run.interrupt()
    assert not proxy.alterations and causes(run) == []


def test_a_node_that_never_gets_through_does_not_hold_the_bus(kestrel, spread, heater):
    run, proxy = behind_proxy(spread, heater("pass"), ["thermometer"])
    run.wait_for_view(5)
    proxy.alterations += [flip] * 1000
    kestrel("inject", run.folder, "crash", "node=thermometer", "restart_after_ms=10")
    run.wait_for_view(4)
    run.run_on(0.3)
    run.interrupt()
    assert len(proxy.alterations) == 1000 - 4


def test_a_hung_program_is_blamed_though_its_connection_is_closed(spread, heater, tmp_path):
    hangs = SOON + "open(f'{__file__}.hangs', 'w'); os.read(os.pipe()[0], 1)"
    run, proxy = behind_proxy(spread, heater(hangs), ["heater"], "--stall-limit", 3)
    eventually((tmp_path / "heater.py.hangs").exists, "the hang")
    link = proxy.links[-1]
    link.end(link.peer, link.bus)
    eventually(lambda: "pids.json" in os.listdir(run.folder) and "heater" not in run.pids(), "the drop")
    run.run_on(4)
    os.killpg(run.process.pid, signal.SIGINT)
    run.wait(1)
    assert causes(run) == ["hang"]


@pytest.mark.parametrize("duration_s, limit_s", [(3, 1), (0.2, 3600)], ids=["in the run", "after it"])
def test_a_program_that_sheds_its_link_and_lives_on_is_blamed(spread, heater, tmp_path, duration_s, limit_s):
    vehicle = heater(SOON + "os.execvp('sleep', ['sleep', '999'])")
    options = "--duration", duration_s, "--realtime", "--stall-limit", limit_s
    run = spread.start("run", vehicle, *options, "--out", tmp_path / "run")
    run.wait(1)
    assert causes(run) == ["hang"]


def test_a_launcher_that_is_cut_off_during_anothers_restart_gets_its_nodes_back(
    kestrel, spread, heater, tmp_path
):
    gate = tmp_path / "gate"
    slow = f"import time\nopen('{gate}.seen', 'w')\nwhile os.path.exists('{gate}'): time.sleep(0.01)"
    run, proxy = behind_proxy(spread, heater("pass", slow), ["thermometer"])
    run.wait_for_view(5)
    gate.touch()
    gate.with_suffix(".seen").unlink()
    kestrel("inject", run.folder, "crash", "node=heater", "restart_after_ms=10.5")
    eventually(gate.with_suffix(".seen").exists, "the restart")
    known = len(proxy.links)
    proxy.cut()
    eventually(lambda: any(len(link.heard) > 1000 for link in proxy.links[known:]), "a welcome")
    gate.unlink()
    await_life(run, "thermometer", 2)
    run.interrupt()


@pytest.mark.parametrize("fault", ["leave", "crash"])
def test_a_launcher_that_comes_back_leaves_off_what_was_switched_off(kestrel, spread, heater, fault):
    run, proxy = behind_proxy(spread, heater("pass"), ["heater", "thermometer"])
    run.wait_for_view(5)
    kestrel("inject", run.folder, fault, "node=heater")
    eventually(lambda: "heater" not in run.pids(), "the end of its process")
    proxy.cut()
    await_life(run, "thermometer", 2)
    run.run_on(0.3)
    assert "heater" not in run.pids()
    kestrel("inject", run.folder, "restart", "node=heater")
    await_life(run, "heater", 2)
    run.interrupt()


def test_a_stray_byte_between_turns_is_the_networks_fault(kestrel, spread, heater):
    run, proxy = behind_proxy(spread, heater("reacts = False"), ["heater"])
    run.wait_for_view(5)
    kestrel("inject", run.folder, "pause", "node=heater")
    run.wait_for_view(4)
    proxy.links[-1].bus.sendall(b"x")
    await_life(run, "heater", 2)
    run.interrupt()
    assert causes(run) == []


@pytest.mark.parametrize("cut_at", [40, 41, 42, 43])
def test_the_history_has_what_a_program_was_told_behind_a_dead_link(
    spread, heater, history_of, tmp_path, cut_at
):
    body = """
        reacts = False
        def on_start(self): self.on_timer()
        def on_timer(self):
            self.node.submit("heater.state", b"x")
            self.node.set_timer(self.node.now_ns + 2 * kestrel.MS)
        def on_deliver(self, message):
            if self.node.life > 1: return
            with open(f"{__file__}.told", "a") as told: print(message.position, file=told)
            while message.position == CUT_AT and not os.path.exists(f"{__file__}.cut"): time.sleep(0.01)
        """
    vehicle, told = heater(body, f"import time\nCUT_AT = {cut_at}"), tmp_path / "heater.py.told"
    vehicle.write_text(
        vehicle.read_text().replace("period_ms = 500\noffset_ms = 100", "period_ms = 3\nburst = 4")
    )
    run, proxy = behind_proxy(spread, vehicle, ["heater"], "--stall-limit", 3600)
    eventually(lambda: told.exists() and str(cut_at) in told.read_text().split(), "a delivery")
    link = proxy.links[-1]
    link.listening.clear()
    (tmp_path / "heater.py.cut").touch()
    eventually(lambda: link.holding, "its next word")
    eventually(lambda: process_state(run.pids()["heater"]) == "S", "its wait for the bus")
    link.end(link.peer, link.bus)
    await_life(run, "heater", 2)
    os.killpg(run.process.pid, signal.SIGINT)
    run.process.wait(120)
    wanted = {"ev": "deliver", "node": "heater", "life": 1}
    history = [line["pos"] for line in history_of(run.folder) if wanted.items() <= line.items()]
    assert history == [int(word) for word in told.read_text().split()]


@pytest.fixture
def held_in_a_delivery(spread, heater, tmp_path):
    """A remote program stands still as it is told position 400, after many bursts."""
    body = """
        reacts = False
        def on_deliver(self, message):
            if message.position == 400:
                open(f"{__file__}.there", "w")
                os.read(os.pipe()[0], 1)
        """
    vehicle = heater(body)
    bursts = vehicle.read_text().replace("period_ms = 500\noffset_ms = 100", "period_ms = 3\nburst = 8")
    vehicle.write_text(bursts)
    run, proxy = behind_proxy(spread, vehicle, ["heater"], "--stall-limit", 3600)
    eventually((tmp_path / "heater.py.there").exists, "that delivery")
    return run, proxy


def tls_records(stream):
    count = at = 0
    while at < len(stream):
        count, at = count + 1, at + 5 + int.from_bytes(stream[at + 3 : at + 5], "big")
    return count


def test_a_remote_programs_lines_need_no_receipts_and_outlive_it(held_in_a_delivery, history_of):
    run, proxy = held_in_a_delivery
    answers = tls_records(proxy.links[-1].heard)
    os.kill(run.pids()["heater"], signal.SIGKILL)
    run.wait_for_view(4)
    run.interrupt()
    *told, crash = [line for line in history_of(run.folder) if line.get("node") == "heater"]
    assert [line["pos"] for line in told] == list(range(told[0]["pos"], 401))
    assert crash["kind"] == "crash" and "lines_may_be_missing" not in crash
    assert answers < len(told) / 2


def test_the_crash_of_a_lost_machines_program_says_that_lines_may_be_missing(held_in_a_delivery, history_of):
    run, proxy = held_in_a_delivery
    proxy.cut()
    await_life(run, "heater", 2)
    run.interrupt()
    crash = next(line for line in history_of(run.folder) if line.get("kind") == "crash")
    assert (crash["node"], crash["lines_may_be_missing"]) == ("heater", True)
    assert summary_of(run.folder)["violations"] == 0 and causes(run) == []
