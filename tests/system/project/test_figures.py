"""The manual's figures are those of this build. `bench/protocols.py --write` makes them afresh."""

import importlib

import pytest


@pytest.mark.parametrize("name", ["nodes-3", "loop-rates"])
def test_a_published_row_reproduces(binary, root, monkeypatch, name):
    monkeypatch.syspath_prepend(root / "bench")
    protocols = importlib.import_module("protocols")
    row = protocols.vehicle_row(binary, f"`{name}`", protocols.read(root / f"vehicles/{name}.toml"))
    assert f"| {' | '.join(row)} |" in (root / "docs/figures.md").read_text()
