"""Follows the walkthroughs as a reader would: saves files, runs commands and checks the output."""

import os
import re
import shutil
import subprocess

from fmus import needs_fmi
from running import HANG_S

# These move with the protocol: times, loads, positions and random bytes. Counts and words must match.
FIGURE = re.compile(r'\d+\.\d+|(?<="t":)\d+|(?<="pos":)\d+|(?<=position )\d+|(?<="data":")\w+')
END_OF_BLOCK = "--- end of block"


def without_figures(line):
    return " ".join(FIGURE.sub("#", line).split())


def shows(quoted, printed):
    """Whether that is the whole output, where a line `...` stands for any lines."""
    lines = map(without_figures, quoted.splitlines())
    pattern = "".join(r"(?:.*\n)*" if line == "..." else re.escape(line) + "\n" for line in lines)
    return bool(re.fullmatch(pattern, "".join(without_figures(line) + "\n" for line in printed.splitlines())))


def steps_of(page):
    """A shell script, and what the page quotes for each of its blocks of commands."""
    script, quotes = "", []
    for prose, language, block in re.findall(r"(.*?)```(\w+)\n(.*?)```", page, re.DOTALL):
        if language == "text":
            quotes[-1] = block
        elif language != "sh":
            verb, name = re.search(r"(Save|Add)\sthis\s(?:as|to)\s`(\S+)`:\s*$", prose).groups()
            script += f"cat {'>' if verb == 'Save' else '>>'} {name} <<'EOF'\n{block}EOF\n"
        elif not block.startswith("scripts/setup"):  # the build under test stands in for that
            script += f"{block}echo {END_OF_BLOCK}\n"
            quotes.append("...")
    return script, quotes


def test_a_quote_allows_other_times_and_nothing_else():
    assert shows("...\ncontrol  1.5 ms  ok", "a heading\ncontrol 12.25 ms ok\n")
    assert not shows("control 1.5 ms ok", "control 1.5 ms NOT PROVED\n")
    assert not shows("40 accepted", "39 accepted\n")
    assert not shows("40 accepted", "40 accepted\n1 refused\n")


def follow(page, binary, tmp_path):
    (tmp_path / "build").mkdir()
    (tmp_path / "build/release").symlink_to(binary.parent)
    script, quotes = steps_of(page.read_text())
    fresh = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    result = subprocess.run(
        ["bash", "-ec", script], cwd=tmp_path, env=fresh, capture_output=True, text=True, timeout=HANG_S
    )
    assert result.returncode == 0, result.stdout[-3000:] + result.stderr[-3000:]
    for quoted, printed in zip(quotes, result.stdout.split(END_OF_BLOCK + "\n")[:-1], strict=True):
        assert shows(quoted, printed), f"The tutorial quotes:\n{quoted}\nbut the output is:\n{printed}"


def test_the_planted_bug_is_found_as_the_manual_says(root, binary, tmp_path):
    (tmp_path / "examples").symlink_to(root / "examples")
    follow(root / "docs/debugging.md", binary, tmp_path)


def test_the_tutorial_and_its_ci_job_run_as_they_are_printed(root, binary, environment, tmp_path):
    follow(root / "docs/tutorial.md", binary, tmp_path)
    report = (tmp_path / "runs/tutorial/faulty/report.html").read_text()
    assert "Timeline" in report and "Frame by frame" in report

    job = re.findall(r"(?m)^ +- (kestrel .*)", (root / "docs/ci.md").read_text())
    assert len(job) == 3
    folder = tmp_path / "runs/tutorial"
    subprocess.run(
        ["bash", "-ec", "\n".join(job)],
        cwd=folder,
        env=environment | {"SEEDS": "2"},
        check=True,
        timeout=HANG_S,
    )
    assert (folder / "run.xml").exists() and (folder / "campaign.xml").exists()


def test_the_cpp_program_builds_and_runs_as_it_is_printed(root, binary, environment, history_of, tmp_path):
    folder = shutil.copytree(root / "examples/python", tmp_path / "example")
    source, commands = re.findall(r"```\w+\n(.*?)```", (root / "docs/api.md").read_text(), re.DOTALL)[:2]
    (folder / "echo.cpp").write_text(source)
    built = environment | {"PKG_CONFIG_PATH": binary.parent}
    subprocess.run(["bash", "-ec", commands], cwd=folder, env=built, check=True, timeout=HANG_S)
    reading, echo, *_ = history_of(folder / "run", "--event", "deliver", "--node", "fc-a")
    assert (echo["stream"], echo["data"]) == ("heater.state", reading["data"])


@needs_fmi
def test_the_reaction_wheel_runs_as_it_is_printed(root, binary, environment, tmp_path):
    folder = shutil.copytree(root / "examples/reaction_wheel", tmp_path / "example")
    script, quotes = steps_of((root / "docs/reaction-wheel.md").read_text())
    built = environment | {"PKG_CONFIG_PATH": binary.parent}
    result = subprocess.run(["bash", "-ec", script], cwd=folder, env=built, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[-3000:] + result.stderr[-3000:]
    for quoted, printed in zip(quotes, result.stdout.split(END_OF_BLOCK + "\n")[:-1], strict=True):
        assert shows(quoted, printed), f"The page quotes:\n{quoted}\nbut the output is:\n{printed}"
    for run in ("calm", "faulty"):
        angles = [
            float(line.split(",")[3]) for line in (folder / run / "logs/plant.csv").read_text().split()[1:]
        ]
        assert 0.099 < angles[-1] and max(angles) < 0.101
