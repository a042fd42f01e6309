#!/usr/bin/python3
"""What share of the time that a real disk could have used did each plan need?

bound.py RESULT.json [SEED...]     RESULT.json is from `fresh.py --timeline`

It replays each plan's timeline. Spare time is *usable* while a disk that has yet to be replaced and one
that has been are both correct, and the second then lasts for a sync or to the end. The *need* is every
entry from before the last swap that must get to a replaced disk by a copy: those of the first swap, and
those that only old disks got afterwards. Both are counted in the checker's plain frames, with no headers,
no requests and no time to start.
"""
import json
import sys

SYNC_NS = 5_000_000


def weigh(plan):
    """Returns the need and the usable time in entries, and the spare time in entries."""
    swaps = [(f["at_ms"] * 1e6, int(f["node"][1:])) for f in plan["faults"] if "disk" in f]
    last = swaps[-1][0]
    before_last = max(t for t, _ in swaps if t < last)
    seats = range(len(swaps))
    deaths = {n: [t for t, node, _ in plan["crashes"] if node in (n, -1)] for n in seats}
    line = [row for row in plan["timeline"] if row[0] < last]
    usable = spare = 0
    # An entry that a replaced disk has not got within 10 ms of its accept needs a copy.
    need = line[0][4]
    for (t, correct, had, each, accepted, old), (_, _, has, _, accepts, olds) in zip(line, line[1:]):
        new = [n for when, n in swaps if when <= t + 1]
        keeps = any(correct >> n & 1 and not any(t < d <= t + SYNC_NS for d in deaths[n]) for n in new)
        gives = any(correct >> n & 1 for n in seats if n not in new)
        # An allowance comes off the spare time at once, but a real copier may use it.
        has = had if has < had - 3 * each else has
        spare += (has - had) / each
        usable += (has - had) / each * (keeps and gives)
        if t < before_last:
            need += max(min(accepts - accepted, olds - old), 0)
    return need, max(usable, 1e-9), spare, line[0][4]


if __name__ == "__main__":
    plans = [p for p in json.load(open(sys.argv[1])) if not p["past"] and not p["missed"]]
    rows = sorted(((weigh(p), p) for p in plans), key=lambda row: row[0][0] / row[0][1])
    shares = [need / usable for (need, usable, *_), _ in rows]
    print(len(rows), "plans. Need over usable time:", end="")
    for name, at in dict(median=0.5, p90=0.9, p99=0.99, most=1).items():
        print(f" {name} {shares[min(int(at * len(rows)), len(rows) - 1)]:.2f}", end="")
    print()
    for low, high in zip((0, 0.4, 0.5, 0.6, 0.7, 0.8, 1), (0.4, 0.5, 0.6, 0.7, 0.8, 1, 1e99)):
        some = [p for share, (_, p) in zip(shares, rows) if low <= share < high]
        print(f" from {low}: {len(some)} plans, of which {sum(p['lost'] > 0 for p in some)} lose")
    for (need, usable, spare, first), p in rows:
        if p["lost"] or need > 0.8 * usable or str(p["seed"]) in sys.argv[2:]:
            print(
                f" {p['seed']} {p['side']}: needs {need} ({first} at the first swap),",
                f"usable {usable:.0f} of {spare:.0f} spare,",
                f"share {need / usable:.2f}, lost {p['lost']}",
            )
