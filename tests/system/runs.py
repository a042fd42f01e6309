"""What a run leaves in its folder."""

import json
from pathlib import Path


def summary_of(folder):
    return json.loads((Path(folder) / "summary.json").read_text())


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]
