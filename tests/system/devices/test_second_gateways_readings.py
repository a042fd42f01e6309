"""A reading goes by its stream's name, whichever gateway has passed it on."""

import json

import pytest
from pair import SPEED, fault
from runs import summary_of

STREAM = SPEED + "period_ms = 10"
FIRST_IS_DEAD = fault("crash", "gw-a", 0)


def test_a_trigger_counts_them(fly):
    after = 'kind = "pause", node = "that", for_ms = 1, at_ms = 100, after = {submit = "speed"}'
    history = fly(STREAM, FIRST_IS_DEAD, after, duration_s=0.2)
    assert [line["node"] for line in history if line.get("kind") == "pause"] == ["gw-b"]


def test_a_campaign_aims_at_them(kestrel, fly, tmp_path):
    fly(STREAM, FIRST_IS_DEAD, duration_s=0.2)
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    options = "--around", "stream:speed", "--seeds", 2, "--jobs", 1, "--no-shrink"
    kestrel("campaign", *files, *options, "--out", tmp_path / "aimed", status=None)
    assert summary_of(tmp_path / "aimed")["marks"]["stream:speed"]["reached"] > 0


@pytest.mark.parametrize("question", ["speed", "speed#5"])
def test_why_finds_them(kestrel, fly, tmp_path, question):
    fly(STREAM, FIRST_IS_DEAD, duration_s=0.2)
    kestrel("report", tmp_path / "run", "--why", question, "--out", tmp_path / "page.html")
    assert "gw-b submitted it" in (tmp_path / "page.html").read_text()


def test_a_capture_calls_no_copy_silent(kestrel, fly, tmp_path):
    fly(STREAM, FIRST_IS_DEAD, duration_s=0.2)
    kestrel("export", tmp_path / "run", "--out", tmp_path / "run.log")
    told = kestrel("check", tmp_path / "vehicle.toml", "--capture", tmp_path / "run.log", "--json").stdout
    assert json.loads(told)["silent_streams"] == []
