"""Where scripts/setup puts what the tests of FMUs need."""

from pathlib import Path

import pytest

PREFIX = Path.home() / ".local/share/kestrel-fmi"
PYTHONFMU = PREFIX / "bin/pythonfmu"
needs_fmi = pytest.mark.skipif(not PYTHONFMU.exists(), reason="scripts/setup --test found no micromamba")
