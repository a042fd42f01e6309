"""A program that declares `reacts` false, and goes against that, harms no other node."""

from runs import summary_of

VEHICLE = """
bound = {crashes = 0}
hardware = {time_source = "pulse"}
classes = {control = 10}
node = [{name = "computer", role = "computer", program = ["./heater.py"]}, {name = "sensor"}]
stream = [{name = "reading", sender = "sensor", class = "control", bytes = 8, period_ms = 47}]
"""
POLLS_AND_RESTS = """
    reacts = False
    def on_start(self): self.node.set_timer(kestrel.MS)
    def on_timer(self): self.node.set_timer(self.node.now_ns + kestrel.MS)
    def on_deliver(self, message): self.node.set_timer(self.node.now_ns + 30 * kestrel.MS)
    """


def test_a_timer_that_moves_in_a_sleep_silences_no_computer(
    kestrel, heater, history_of, environment, tmp_path
):
    vehicle, run = heater(POLLS_AND_RESTS), tmp_path / "run"
    vehicle.write_text(VEHICLE)
    kestrel("run", vehicle, "--duration", 1, "--out", run, env=environment, status=None)
    assert history_of(run, "--event", "excluded") == [] and summary_of(run)["violations"] == 0
    assert len(history_of(run, "--node", "computer", "--event", "deliver")) > 20
