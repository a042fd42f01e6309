"""When a flatsat's `status` shows nothing to refill, the new disk alone holds the log."""

import json
import shutil

import pytest
from benches import ON_X86, VEHICLE, run_on_bench

pytestmark = ON_X86

AWAIT = """whole() {
  for try in $(seq 200); do kestrel status run --json | grep -q '"to_refill":0' && return; done; exit 1
}
"""
# Once the wheel has stopped, nothing is written.
IDLE = VEHICLE[: VEHICLE.rindex("[[stream]]")]


def log_on(kestrel, out, disk):
    alone = out / f"{disk}.alone"
    shutil.copytree(out / disk, alone / "disks/node-00")
    (alone / "nodes/fc-a").mkdir(parents=True)
    shutil.copy(out / "run/nodes/fc-a/vehicle.toml", alone / "nodes/fc-a")
    return set(kestrel("log", alone, status=None).stdout.splitlines())


@pytest.mark.parametrize("vehicle", [VEHICLE, IDLE], ids=["busy", "idle"])
@pytest.mark.parametrize(
    "swap", ["stop KILL $node; rm -r $disk; start $node", "mv $disk /tmp/$node.old"], ids=["off", "running"]
)
def test_a_new_disk_is_whole_when_status_says_so(binary, kestrel, tmp_path, vehicle, swap):
    script = f"""{AWAIT}start $all; cangen vcan1 -I 181 -L 8 -D i -g 10 & sleep 1.8; kill $!; sleep 0.2
        for pair in 0:fc-a 1:fc-b 2:fc-c; do
          node=${{pair#*:}}; disk=run/disks/node-0${{pair%:*}}
          cp -r $disk before-$node; {swap}; whole; cp -r $disk after-$node
        done
        stop TERM $all"""
    out = run_on_bench(binary, tmp_path, script, vehicle)
    for node in "fc-a", "fc-b", "fc-c":
        before = log_on(kestrel, out, f"before-{node}")
        assert len(before) > 100 and len(before - log_on(kestrel, out, f"after-{node}")) == 0, node
    assert "more than f disks" not in kestrel("check", out / "run", "--json").stdout


def test_status_does_not_repeat_what_a_stopped_computer_last_said(binary, tmp_path):
    script = f"""{AWAIT}start $all; sleep 1; whole
        kill -STOP $(cd /tmp; cat $all); rm -r run/disks/node-00
        kestrel status run --json >told; stop KILL $all"""
    told = json.loads((run_on_bench(binary, tmp_path, script) / "told").read_text())
    assert told["log"]["to_refill"] > 0 and told["view"] == []


def test_two_disks_that_go_at_once_are_past_the_limit(binary, kestrel, tmp_path):
    script = """start $all; sleep 1; stop KILL fc-a fc-b; rm -r run/disks/node-0[01]
        start fc-a fc-b; sleep 1; stop TERM $all"""
    out = run_on_bench(binary, tmp_path, script)
    assert "more than f disks were lost" in kestrel("check", out / "run", "--json").stdout
