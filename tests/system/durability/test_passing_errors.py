"""A real disk whose syncs and truncations fail for a while."""

import os

import pytest
from preload import preload

VEHICLE = """
bound = {crashes = 1}
classes = {control = 20}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "sensor"}]
stream = [{name = "reading", sender = "sensor", class = "control", period_ms = 5, bytes = 8}]
"""


@pytest.mark.parametrize("first", range(32, 40, 2))
def test_a_computer_still_knows_its_own_segments(kestrel, history_of, tmp_path, first):
    """The errors span a whole second, after which the failed batch is written behind a new date."""
    (tmp_path / "v.toml").write_text(VEHICLE)
    words = "run", tmp_path / "v.toml", "--out", tmp_path / "run", "--duration"
    env = os.environ | preload("passing_errors", tmp_path) | {"FIRST_BAD_SYNC": str(first)}
    assert "another run" not in kestrel(*words, 3, env=env).stderr
    assert any(line["kind"] == "sync_fail" for line in history_of(tmp_path / "run", "--event", "fault"))
    kestrel(*words, 0.1, "--resume")
