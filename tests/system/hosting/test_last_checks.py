"""A failed check is listed, although its program dies in the same callback."""

import pytest
from runs import summary_of

SEGFAULT = "import ctypes; ctypes.string_at(0)"


@pytest.mark.parametrize("transport", ["shared", "socket", "tcp"])
@pytest.mark.parametrize("callback", ["on_start(self)", "on_view(self, view)"])
def test_a_node_that_then_segfaults(kestrel, heater, environment, tmp_path, callback, transport):
    vehicle = heater(f"def {callback}: self.node.check(False, 'too hot'); {SEGFAULT}")
    options = "--duration", 0.1, "--transport", transport, "--out", tmp_path / "run"
    kestrel("run", vehicle, *options, env=environment, status=1)
    causes = sorted(one["cause"] for one in summary_of(tmp_path / "run")["program_failures"])
    assert causes == ["assertion", "signal"]
