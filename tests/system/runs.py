"""What a run leaves in its folder."""

import json
from pathlib import Path

# The other checks are for wrong answers, lost data and crashes.
TIMED = "timeliness/", "membership/", "recovery/"


def summary_of(folder):
    return json.loads((Path(folder) / "summary.json").read_text())


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]
