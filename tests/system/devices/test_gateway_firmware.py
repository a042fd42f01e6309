"""The gateway is freestanding."""

import re
import subprocess
from pathlib import Path

from pair import PAIR


def test_it_compiles_for_a_cortex_m4_without_a_heap_or_exceptions(kestrel, root, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(root / "port")
    from measure import COMPILE, HEAP_OR_EXCEPTIONS

    assert "put reports_from = 9 at the top" in kestrel("plan", PAIR, "--vehicle", status=2).stderr
    pinned = tmp_path / "vehicle.toml"
    pinned.write_text("reports_from = 9\n" + PAIR.read_text())
    (tmp_path / "plan.hpp").write_text(kestrel("plan", pinned).stdout)
    (tmp_path / "vehicle_tables.hpp").write_text(kestrel("plan", pinned, "--vehicle").stdout)
    source = Path(__file__).with_name("on_cortex_m4.cpp.in")
    command = [*COMPILE, "-fno-lto", "-I.", "-I", root / "src", "-c", "-xc++", source, "-o", "gateway.o"]
    subprocess.run(command, cwd=tmp_path, check=True)
    symbols = subprocess.check_output(["arm-none-eabi-nm", tmp_path / "gateway.o"], text=True)
    assert "Gateway10on_segment" in symbols
    assert not re.search(r" U \w*kestrel7vehicle", symbols), "a port compiles no file of src/vehicle"
    assert re.findall(HEAP_OR_EXCEPTIONS + "|__throw", symbols) == []
