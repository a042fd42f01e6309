"""Three computers and a gateway on vcan, in a guest, with a shell script that does things to them."""

import platform
import shutil

import pytest
from guests import Guest
from preload import preload

ON_X86 = pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest runs this machine's programs")

VEHICLE = """
bound = {crashes = 1}
hardware = {adapter = "stock", reaction_us = 1000, jitter_us = 100}
classes = {control = 30, bulk = 600}
segment = [{name = "wheels", gateways = ["fc-a", "gw"]}]
node = [
  {name = "fc-a", role = "computer"},
  {name = "fc-b", role = "computer"},
  {name = "fc-c", role = "computer"},
  {name = "gw"},
  {name = "wheel", segment = "wheels", external = true},
]
[[stream]]
name = "speed"
sender = "wheel"
class = "control"
bytes = 8
period_ms = 20
min_gap_ms = 10
can_id = 0x181
[[stream]]
name = "torque"
sender = "fc-b"
class = "control"
bytes = 8
period_ms = 20
can_id = 0x201
to = "wheel"
"""
ONE_GATEWAY = VEHICLE.replace('["fc-a", "gw"]', '["gw"]')
PRELUDE = """
for i in 0 1; do ip2 link add vcan$i up type vcan; done
computers="fc-a fc-b fc-c"; all="$computers gw"; dir=run
start() {
  for node; do
    segment=$(grep -q "gateways.*$node" /in/vehicle.toml && echo "--segment wheels=vcan1")
    kestrel node --can vcan0 $segment /in/vehicle.toml $node --dir $dir 2>>$node.log & echo $! >/tmp/$node
  done
}
stop() { signal=$1; shift; pids=$(cd /tmp; cat "$@"); kill -$signal $pids; wait $pids; true; }
wheel() { cangen vcan1 -I 181 -L 8 -D i -g 20 & }
listen() { candump -L vcan1 >$1.frames & listener=$!; sleep 0.5; kill $listener; }
reboot() {
  id=$(mktemp); cat /proc/sys/kernel/random/uuid >$id; mount --bind $id /proc/sys/kernel/random/boot_id
}
# As Linux has it: the interface drops frames without a word until some time after it tells of its restart.
bus_off() {
  cansend $1 20000040#0000000000000000; cansend $1 20000100#0000000000000000
  tc2 qdisc add dev $1 root blackhole || exit 1; sleep 0.05; tc2 qdisc del dev $1 root
}
"""


def run_on_bench(binary, folder, script, vehicle=VEHICLE, program=None, shim=None, cards=0):
    guest = Guest(folder)
    guest.add_program(binary, "/usr/local/bin/kestrel")
    guest.add_program(shutil.which("tc", path="/usr/sbin:/sbin"), "/usr/local/bin/tc2")
    for name in "cangen", "candump", "canplayer", "cansend":
        guest.add_program(shutil.which(name))
    if shim:
        guest.add_program(preload(shim, folder)["LD_PRELOAD"], f"/in/{shim}.so")
    if program:
        guest.add_python(binary.parent / "python")
        (guest.root / "in/program.py").write_text(program)
    (guest.root / "in/vehicle.toml").write_text(vehicle)
    (folder / "script").write_text(f"export PYTHONPATH={binary.parent}/python\n{PRELUDE}{script}")
    return guest.run(folder / "script", cards)
