"""Each lesson happens as it is written. README.md gives their form."""

import re
from pathlib import Path

import pytest
from sketches import with_consent

HERE = Path(__file__).parent
NODES = ["fc-a", "fc-b", "fc-c", "imu", "valve"]
FRAME = re.compile(r" *\S+ +(?P<end>\S+) a \S+ +(?P<kind>\w+) +(?P<sender>\S+)(?P<rest>.*)")


def on_the_wire(trace):
    frames = [
        (float(line["end"]), f"{'broken ' * ('ERROR' in line['rest'])}{line['kind']} from {line['sender']}")
        for line in map(FRAME.fullmatch, trace.splitlines())
        if line
    ]
    # The trace's clock starts again at the first view.
    start = next(place for place in range(1, len(frames)) if frames[place][0] < frames[place - 1][0])
    return frames[start:]


def named(nodes):
    return "everyone" if set(nodes) == set(NODES) else " ".join(sorted(nodes))


def in_the_history(history):
    """A position has one line, which names every node that delivers it."""
    events, positions = [], {}
    for line in history:
        if line["ev"] in ("deliver", "view"):
            what = line.get("stream") or f"of {named(line['members'])}"
            positions.setdefault((line["pos"], f"{line['ev']} {what}"), []).append(line)
        elif line["ev"] == "fault":
            events.append((line["t"], f"{line['kind']} of {line.get('node', 'everyone')}"))
        else:
            events.append((line["t"], f"{line['ev']} at {line['node']}"))
    for (_, what), lines in sorted(positions.items()):
        events.append((min(line["t"] for line in lines), f"{what} at {named([x['node'] for x in lines])}"))
    return events


def pattern_of(step):
    if step == "...":
        return r"(?:.*\n)*?"
    line = re.escape(step.removesuffix(" +")).replace(r"\*", ".*") + r"\n"
    return f"(?:{line})+" if step.endswith(" +") else line


def check(lines, story):
    banned = [line.removeprefix("never ") for line in lines if line.startswith("never ")]
    steps = [line for line in lines if not line.startswith(("inject ", "never "))]
    kinds = {step.split()[0] for step in steps + banned}
    told = "".join(f"{event}\n" for event in story if event.split()[0] in kinds)
    found = re.search("^" + "".join(map(pattern_of, steps)), told, re.M)
    assert found, told
    for step in banned:
        assert not re.search("^" + pattern_of(step + "*"), told[found.start() :], re.M), told


@pytest.mark.parametrize("lesson", sorted(HERE.glob("*.lesson")), ids=lambda path: path.stem)
def test_a_lesson_happens_as_written(kestrel, history_of, tmp_path, lesson):
    lines = [text for line in lesson.read_text().splitlines() if (text := line.split("#")[0].strip())]
    faults = ", ".join(f"{{{line.removeprefix('inject ')}}}" for line in lines if line.startswith("inject "))
    (tmp_path / "scenario.toml").write_text(f"duration_s = 0.3\nfault = [{faults}]\n")
    vehicle = HERE / "vehicle.toml"
    files = (
        with_consent(vehicle, tmp_path) if "consent" in lesson.stem else vehicle,
        tmp_path / "scenario.toml",
    )
    trace = kestrel("run", *files, "--in-process", "--trace", "--out", tmp_path / "run").stdout
    events = on_the_wire(trace) + in_the_history(history_of(tmp_path / "run"))
    check(lines, [event for _, event in sorted(events, key=lambda event: event[0])])


@pytest.mark.parametrize("lines", [["b", "a"], ["a", "c", "...", "b"], ["a", "...", "never c"], ["a +", "d"]])
def test_a_lesson_that_is_untrue_fails(lines):
    with pytest.raises(AssertionError):
        check(lines, ["a", "b", "c", "b"])
