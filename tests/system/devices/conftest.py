"""Flies the small vehicle of pair.py, and judges doctored histories of it."""

import json

import pytest
from pair import NODES, scenario


@pytest.fixture
def fly(simulate, history_of, tmp_path):
    def run(stream, *faults, duration_s, seed=1, nodes=NODES, judged=True):
        (tmp_path / "vehicle.toml").write_text(f"{nodes}stream = [{{{stream}}}]\n")
        simulate(
            tmp_path / "vehicle.toml",
            scenario(tmp_path, *faults, duration_s=duration_s),
            "--seed",
            seed,
            judged=judged,
        )
        return history_of(tmp_path / "run")

    return run


@pytest.fixture
def checks_failed_by(kestrel, tmp_path):
    def check(history, status=1):
        history.sort(key=lambda line: line["t"])
        (tmp_path / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in history))
        files = "--vehicle", tmp_path / "vehicle.toml", "--history", tmp_path / "history.jsonl"
        promises = json.loads(kestrel("check", *files, "--json", status=status).stdout)["promises"]
        return {breach["check"] for promise in promises.values() for breach in promise["first"]}

    return check
