#!/usr/bin/python3
"""Flies an aimed campaign as branches and again afresh, and exits with 1 if the two summaries differ.

The arguments are for `kestrel campaign`. A summary has the sum of its runs' digests, so one run shows.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

summaries = []
more: tuple[str, ...]
for more in (), ("--no-branch",):
    with tempfile.TemporaryDirectory() as out:
        command = ["kestrel", "campaign", *sys.argv[1:], *more, "--examples", "0", "--out", out]
        said = subprocess.run(command, capture_output=True, text=True)
        if said.returncode > 1:
            sys.exit(said.stderr)
        summaries.append(json.loads((Path(out) / "summary.json").read_text()))
branched, afresh = summaries
keys = [key for key in afresh if key not in ("plan", "replayed_runs") and branched[key] != afresh[key]]
print(f"{branched['runs']} runs, replayed: {branched['replayed_runs']}, different: {keys}")
sys.exit(bool(keys))
