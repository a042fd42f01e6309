"""`kestrel diff`, held against a plain comparison of what `kestrel history` prints."""

import itertools
import re
import shutil
from collections import Counter, defaultdict

import pytest

BURST = '{kind = "burst", frames = 20, at_ms = 100}'
CRASH = '{kind = "crash", node = "imu", at_ms = 100, restart_after_ms = 50}'


@pytest.fixture
def run(kestrel, six, tmp_path):
    def into(name, *options, vehicle=six, duration=0.3):
        kestrel("run", vehicle, "--duration", duration, "--out", tmp_path / name, *options, status=None)
        return tmp_path / name

    return into


def first_differences(*histories):
    """For each node whose lines differ, the time at which they first do."""
    by_node = defaultdict(lambda: ([], []))
    for side, history in enumerate(histories):
        for line in history:
            if line["ev"] != "fault":
                by_node[line["node"]][side].append(line | {"members": set(line.get("members", ()))})
    times = {}
    for node, sides in by_node.items():
        for pair in itertools.zip_longest(*sides):
            if pair[0] != pair[1]:
                times.setdefault(node, min(line["t"] for line in pair if line))
    return times


def test_a_run_in_one_process_is_the_same_as_in_many(kestrel, run):
    runs = run("many", "--inject", CRASH), run("one", "--inject", CRASH, "--in-process")
    assert kestrel("diff", *runs).stdout.endswith("The histories are the same.\n")


@pytest.mark.parametrize(
    "options, duration",
    [(("--inject", BURST), 0.3), (("--inject", CRASH), 0.3), (("--seed", 2), 0.3), ((), 0.6)],
    ids=["burst", "crash", "seed", "longer"],
)
def test_the_first_difference_and_the_totals_are_the_histories(kestrel, run, history_of, options, duration):
    runs = run("plain", "--in-process"), run("changed", "--in-process", *options, duration=duration)
    text = kestrel("diff", *runs, status=1).stdout
    assert len(text.splitlines()) <= 36

    histories = [history_of(folder) for folder in runs]
    times = first_differences(*histories)
    at_ms, node = re.search(r"The nodes first differ at ([\d.]+) ms, on (.*):", text).groups()
    assert round(float(at_ms) * 1000) == times[node] == min(times.values())
    assert ("The faults first differ" in text) == ("--inject" in options)

    counts = [Counter(line["ev"] for line in history) for history in histories]
    for row, event in ("submitted", "submit"), ("accepted", "accept"), ("refused", "refuse"):
        assert re.search(rf"{row} +{counts[0][event]} +{counts[1][event]}\b", text)

    orders = [
        {
            (line["pos"], line.get("stream"), line.get("data"), *line.get("members", ()))
            for line in history
            if line["ev"] in ("deliver", "view")
        }
        for history in histories
    ]
    position = min(entry[0] for entry in orders[0] ^ orders[1])
    assert re.search(rf"The agreed order first differs here:\n.*\n  B: .* at position {position}\b", text)


def test_a_fault_that_the_other_bus_masks_is_the_only_difference(kestrel, run):
    masked = run("masked", "--inject", '{kind = "link_down", node = "camera", bus = "b", at_ms = 299.9}')
    assert "Only the faults differ." in kestrel("diff", run("plain"), masked, status=1).stdout


def test_names_are_compared_and_not_places_in_the_vehicle_file(kestrel, run, six, history_of, tmp_path):
    def edited(name, text):
        (tmp_path / f"{name}.toml").write_text(text)
        return run(name, "--protocol", "native", vehicle=tmp_path / f"{name}.toml")

    head = "[bound]\ncrashes = 0\n[classes]\nfast = 5\nslow = 50\n"
    tables = [f'[[node]]\nname = "{name}"\nrole = "computer"\n' for name in "abc"] + [
        f'[[stream]]\nname = "{name}"\nsender = "b"\nclass = "{name}"\n'
        f"bytes = 0\nperiod_ms = 1000\noffset_ms = {offset}\n"
        for name, offset in (("fast", 0), ("slow", 900))
    ]
    forward = edited("forward", head + "".join(tables))
    backward = edited("backward", head + "".join(reversed(tables)))
    assert history_of(forward) != history_of(backward)
    assert not first_differences(history_of(forward), history_of(backward))
    kestrel("diff", forward, backward)

    renamed = edited("renamed", head + "".join(tables).replace('"a"', '"d"'))
    text = kestrel("diff", forward, renamed, status=1).stdout
    assert "Nodes that only A has: a\nNodes that only B has: d\n" in text and "B: no such node" in text


def test_a_programs_failure_is_named(kestrel, heater, environment, tmp_path):
    for name, body in ("sound", "pass"), ("failing", "1 / 0"):
        vehicle = heater(f"def on_deliver(self, message): {body}")
        kestrel("run", vehicle, "--duration", 0.3, "--out", tmp_path / name, env=environment, status=None)
    text = kestrel("diff", tmp_path / "sound", tmp_path / "failing", status=1).stdout
    assert re.search(r"In B, heater \(life 1\) failed at .*ZeroDivisionError", text)


def test_a_record_that_is_cut_short_differs_and_says_so(kestrel, run, tmp_path):
    whole = run("whole", duration=1)
    record = shutil.copytree(whole, tmp_path / "cut") / "record.kr"
    record.write_bytes(record.read_bytes()[: record.stat().st_size // 2])
    text = kestrel("diff", whole, tmp_path / "cut", status=1).stdout
    assert "cut short" in text.splitlines()[1] and "B: nothing more" in text


def test_what_is_no_run_is_refused_by_name(kestrel, run, six, tmp_path):
    whole = run("whole", duration=1)
    record = shutil.copytree(whole, tmp_path / "damaged") / "record.kr"
    stored = record.read_bytes()
    third = len(stored) // 3
    record.write_bytes(stored[:third] + b"x" * third + stored[2 * third :])
    kestrel("fleet", six, "--vehicles", 1, "--duration", 0.1, "--out", tmp_path / "fleet")
    for name, cause in {
        "missing": "not the folder of a run",
        "damaged": "record.kr is damaged",
        "fleet": "this is a fleet",
    }.items():
        for pair in itertools.permutations([whole, tmp_path / name]):
            result = kestrel("diff", *pair, status=2)
            assert f"{tmp_path / name}: {cause}" in result.stderr and not result.stdout


def test_the_records_of_earlier_releases_can_be_compared(kestrel, root):
    runs = sorted(root.glob("tests/released/*/run"))
    assert len(runs) >= 4
    for one, other in itertools.combinations_with_replacement(runs, 2):
        kestrel("diff", one, other, status=int(one != other))


def test_a_class_that_is_added_at_a_resume_changes_no_digest(kestrel, six, run, tmp_path):
    (more := tmp_path / "more.toml").write_text(six.read_text().replace("[classes]", "[classes]\nextra = 5"))
    run("a", "--inject", '{kind = "surge", class = "bulk", factor = 2, at_ms = 50, for_ms = 100}')
    run("a", "--resume", "--keep", 1, "--in-process", vehicle=more, duration=6)
    kestrel("replay", tmp_path / "a", "--in-process", "--out", tmp_path / "b")
    assert "digest" in kestrel("diff", tmp_path / "a", tmp_path / "b").stdout


def test_digests_are_not_compared_if_a_number_stands_for_two_names(kestrel, six, run, tmp_path):
    """The stream is silent in what is kept, and only its name tells the runs apart."""
    rare = 'sender = "imu"\nclass = "bulk"\nbytes = 0\nperiod_ms = 9000\noffset_ms = 100\n'
    for name in "ab":
        (vehicle := tmp_path / f"{name}.toml").write_text(
            f'{six.read_text()}[[stream]]\nname = "{name}"\n{rare}'
        )
        run(name, "--keep", 1, "--in-process", "--protocol", "native", vehicle=vehicle, duration=5)
    assert "cannot be compared" in kestrel("diff", tmp_path / "a", tmp_path / "b", status=2).stderr


def test_totals_of_trimmed_records_are_not_called_the_whole_runs(kestrel, run):
    folders = [run(f"{seed}", "--seed", seed, "--keep", 1, "--in-process", duration=5) for seed in (1, 2)]
    assert "In what is left" in kestrel("diff", *folders, status=1).stdout
