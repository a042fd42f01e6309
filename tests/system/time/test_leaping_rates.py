"""Vehicle time leaps at the end of a long outage, so two timers fire less than a period apart."""

from sketches import crash, write_scenario

VEHICLE = """
bound = {crashes = 1}
classes = {control = 10}
node = [
  {name = "a", role = "computer", program = ["/usr/bin/python3", "sender.py"]},
  {name = "b", role = "computer"},
  {name = "c", role = "computer"},
]
stream = [{name = "rates", sender = "a", class = "control", bytes = 8, period_ms = 200}]
"""
SENDER = """
import kestrel

PERIOD = kestrel.SECOND // 5

class Sender(kestrel.Application):
    def on_start(self):
        self.node.set_timer(PERIOD)

    def on_timer(self):
        self.node.submit("rates", self.node.now_ns.to_bytes(8, "big"))
        self.node.set_timer((self.node.now_ns // PERIOD + 1) * PERIOD)

kestrel.run(Sender())
"""


def test_a_punctual_message_is_not_over_its_rate_after_an_outage(kestrel, environment, history_of, tmp_path):
    (tmp_path / "sender.py").write_text(SENDER)
    (tmp_path / "vehicle.toml").write_text(VEHICLE.replace("sender.py", str(tmp_path / "sender.py")))
    for seed in range(1, 4):
        outage = [crash(node, 500, restart_after_ms=19_520) for node in "bc"]
        scenario = write_scenario(tmp_path, 21, *outage, seed=seed)
        kestrel("run", tmp_path / "vehicle.toml", scenario, "--out", tmp_path / "run", env=environment)
        history = history_of(tmp_path / "run")
        assert sum(line["ev"] == "submit" for line in history) > 100
        assert not [line for line in history if line.get("reason") == "over_rate"]
