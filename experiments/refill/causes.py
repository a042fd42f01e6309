#!/usr/bin/python3
"""Where did the time go in each plan that lost messages?

causes.py KESTREL RESULT.json     RESULT.json is from fresh.py, and the build has fly.patch and trace.patch

It plays each such plan again, and divides the time from the first swap to the last. A page's time is
divided among its entries, by whether each was a *first copy* on any replaced disk, and whether that disk
still had it after its next start. The plan's cause is the largest share, leaving out data and lasting first
copies.
"""

import collections
import json
import os
import re
import statistics
import subprocess
import sys

import paced

SHARES = {
    "rejoins": "plea anchor snapshot rinse join goodbye hello pledge echo founding "
    "stand probe print carry question",
    "questions": "ask pressing_ask reply pressing_reply",
}
SHARE_OF = {kind: share for share, kinds in SHARES.items() for kind in kinds.split()}
RANGE = re.compile(r"(\d+):(\d+)-(\d+):(\d+)")


def positions(line: str) -> set[tuple[int, int]]:
    ranges = [map(int, found) for found in RANGE.findall(line)]
    return {
        (era, at)
        for era, first, last, end in ranges
        for at in range(first, end if era == last else first + 1)
    }


def trace_of(kestrel: str, plan: dict) -> list[str]:
    scenario = f"duration_s = {plan['end_ms'] / 1000:.6f}\nseed = {plan['seed']}\n"
    scenario += "".join(paced.table("[[fault]]", fault) for fault in plan["faults"])
    asked = json.dumps({"vehicle": plan["vehicle"], "scenario": scenario, "trace": True})
    done = subprocess.run(
        [kestrel, "fly"], input=asked, text=True, capture_output=True, env=os.environ | {"DEBUG": "1"}
    )
    return done.stderr.splitlines()


def shares_of(kestrel: str, plan: dict) -> dict[str, float]:
    swaps = {fault["node"]: 1000 * fault["at_ms"] for fault in plan["faults"] if "disk" in fault}
    begin, end = min(swaps.values()), max(swaps.values())
    shares: dict[str, float] = collections.defaultdict(float)
    held: dict[str, dict] = collections.defaultdict(
        dict
    )  # by replaced disk: the time spent on each first copy
    now = pending = ended = wasted = 0.0
    for line in trace_of(kestrel, plan):
        words = line.split()
        # Frames from before an offer or a page's end are no part of the next page.
        if words[0] == "#" and (words[2] == "sent" or (words[2:4] == ["ask", "q2"] and words[-1] != "on")):
            ended = pending
        elif words[0] != "#" and words[2:3] == ["a"]:
            wasted = ended
        if words[0] == "#" and begin <= now < end and now >= swaps.get(words[1], end):
            disk = held[words[1]]
            if words[2] == "starts":
                for position in disk.keys() - positions(line):
                    shares["copies lost before their sync"] += disk.pop(position)
            elif words[2] == "GOT" and (new := positions(line) - disk.keys()):
                firsts = {one for one in new if not any(one in other for other in held.values())}
                useful = pending - wasted
                disk |= {one: useful / len(new) * (one in firsts) for one in new}
                shares["second copies"] += useful * (1 - len(firsts) / len(new))
                shares["pages that no new disk wrote"] += wasted
                pending = ended = wasted = 0
        elif words[0][0].isdigit():
            now = float(words[0])
            if words[2:3] == ["a"] and begin <= now < end:
                time = float(words[1]) - now
                if words[4] == "refill":
                    pending += time
                else:
                    shares["errors" if "ERROR" in line else SHARE_OF.get(words[4], "data")] += time
    shares["pages that no new disk wrote"] += pending
    shares["first copies"] = sum(sum(disk.values()) for disk in held.values())
    shares["an idle or dead bus"] = end - begin - sum(shares.values())
    return {name: time / (end - begin) for name, time in shares.items()}


if __name__ == "__main__":
    by_cause = collections.defaultdict(list)
    with open(sys.argv[2]) as file:
        losers = [plan for plan in json.load(file) if plan["lost"] and not plan["past"]]
    for loser in losers:
        found = shares_of(sys.argv[1], loser)
        by_cause[max(found.keys() - {"data", "first copies"}, key=found.__getitem__)].append((loser, found))
    for cause, rows in sorted(by_cause.items(), key=lambda item: -len(item[1])):
        print(f"{cause}: {len(rows)} plans lose {sum(plan['lost'] for plan, _ in rows)} messages,", end=" ")
        print(f"and that takes {statistics.median(shares[cause] for _, shares in rows):.0%} in the median")
        for plan, shares in rows:
            every = plan["faults"][0].get("every_ms", 0) / (2 if "= 500000" in plan["vehicle"] else 1)
            parts = ", ".join(f"{name} {share:.0%}" for name, share in sorted(shares.items()) if share >= 0.1)
            print(
                f"  {plan['seed']} {plan['side']} every {every:.1f}k bits {plan['traits']}:",
                f"{plan['lost']} lost; {parts}",
            )
