"""The cross-link of a flatsat, over the loopback network of a guest."""

import json

from benches import ON_X86, run_on_bench
from runs import json_lines

VEHICLE = """
bound = {crashes = 1}
hardware = {adapter = "stock", reaction_us = 1000, jitter_us = 100, cross_link_mbit_s = 10}
classes = {control = 30, bulk = 600}
node = [{name = "fc-a", role = "computer"}, {name = "fc-b", role = "computer"},
        {name = "fc-c", role = "computer"}, {name = "gw"}]
stream = [{name = "rate", sender = "gw", class = "control", bytes = 8, period_ms = 10},
          {name = "image", sender = "fc-b", class = "bulk", bytes = 256, period_ms = 100}]
"""
# vcan is quicker than a bus, so what tells the two refills apart is the count of its frames.
SCRIPT = """
swap() {
  stop KILL $1; rm -r run/disks/$2
  candump vcan0 >$3.frames & listener=$!
  start $1; sleep 1; kill $listener; whole; keep $2 $3
}
keep() { mkdir -p $2/disks; cp -r run/nodes run/clocks $2; cp -r run/disks/$1 $2/disks; }
whole() {
  for try in $(seq 30); do kestrel status run | tee status.log | grep -q ' 0 still to refill' && return; done
  exit 1
}
ip2 link set lo up

# Another run of the same vehicle shares the link's address, and is ahead in its log.
for node in $all; do
  kestrel node --can vcan1 /in/vehicle.toml $node --dir other --cross-link 127.255.255.255:$port 2>>others &
  others="$others $!"
done
sleep 1; start $all; sleep 4

keep node-01 before
swap fc-a node-00 linked
kill $others; wait $others

ip2 link set lo down
swap fc-c node-02 cut
ip2 link set lo up; sleep 0.6; grep -c FFFFFF7F /proc/net/udp >sockets
stop TERM $all

for wrong in 127.0.0.1:7400 127.255.255.255 localhost:7400; do
  kestrel node --can vcan0 /in/vehicle.toml fc-a --dir run --cross-link $wrong 2>>refusals; echo $? >>statuses
done
"""


def positions_in(kestrel, folder):
    return {line["pos"] for line in json_lines(kestrel("log", folder, status=None).stdout)}


@ON_X86
def test_a_disk_is_refilled_over_udp_and_over_the_bus_while_that_is_down(binary, kestrel, tmp_path):
    out = run_on_bench(
        binary, tmp_path, "port=$((7400 + $(cat /sys/class/net/vcan0/ifindex)))" + SCRIPT, VEHICLE
    )
    early = positions_in(kestrel, out / "before")
    assert len(early) > 300 and all(early <= positions_in(kestrel, out / name) for name in ("linked", "cut"))
    linked, cut = ((out / f"{name}.frames").read_text().count("\n") for name in ("linked", "cut"))
    assert linked + 1500 < cut
    assert (out / "sockets").read_text() == "3\n"
    assert "the bus does its work meanwhile" in (out / "fc-c.log").read_text()
    for run in "run", "other":
        summary = json.loads(kestrel("check", out / run, "--json").stdout)
        assert summary["accepted"] > 400 and summary["late"] == 0
    assert (out / "statuses").read_text().split() == ["2"] * 3
    assert (out / "refusals").read_text().count("needs the broadcast address") == 3
