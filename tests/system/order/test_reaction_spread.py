"""Replies that come anywhere within the reaction time."""

import pytest


@pytest.fixture
def fly(kestrel, root, tmp_path):
    def run(name, setting, *options, status=0):
        vehicle = tmp_path / "vehicle.toml"
        vehicle.write_text((root / f"vehicles/{name}.toml").read_text() + f"\n[hardware]\n{setting}\n")
        files = vehicle, root / "scenarios/any-vehicle.toml"
        result = kestrel("run", *files, "--duration", 1.5, "--out", tmp_path / "run", *options, status=status)
        if status != 0:
            return result.stderr
        return kestrel("history", tmp_path / "run").stdout

    return run


def test_no_spread_is_the_default(fly):
    assert fly("six-nodes", "") == fly("six-nodes", "reaction_spread_us = 0")
    assert fly("six-nodes", "") != fly("six-nodes", "reaction_spread_us = 1")


def test_a_seed_gives_one_history_however_it_is_run(fly):
    ways = "", "--in-process", "--in-process --eager --every-bit", "--transport socket"
    assert len({fly("six-nodes", "reaction_spread_us = 19", *way.split()) for way in ways}) == 1


def test_kestrel_9_keeps_its_promises_at_full_load(fly):
    assert fly("kestrel-9", "reaction_spread_us = 15", "--in-process").count('"ev":"accept"') > 8000


@pytest.mark.parametrize("setting", ["reaction_spread_us = 20", "reaction_us = 5\nreaction_spread_us = 4.5"])
def test_a_reply_must_take_some_time(fly, setting):
    assert "at least 1 less than reaction_us" in fly("six-nodes", setting, status=2)
