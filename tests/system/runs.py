"""What a run leaves in its folder."""

import json
import re
from pathlib import Path


# The other checks are for wrong answers, lost data and crashes.
TIMED = "timeliness/", "membership/", "recovery/"


def summary_of(folder):
    return json.loads((Path(folder) / "summary.json").read_text())


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def page_data(kestrel, folder, *options):
    kestrel("report", folder, *options)
    return json.loads(re.search(r'id="data">(.*?)</script>', (folder / "report.html").read_text(), re.S)[1])
