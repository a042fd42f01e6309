"""The `kestrel` command of a pip installation, which keeps the program inside the package."""

import os
import sys
import sysconfig
from pathlib import Path
from typing import NoReturn

PROGRAM = Path(__file__).with_name("bin") / "kestrel"


def main() -> NoReturn:
    if not PROGRAM.exists():
        print(f"kestrel: {PROGRAM.parents[1]} hides pip's package: take it off PYTHONPATH", file=sys.stderr)
        sys.exit(2)
    # Only this environment has the package that nodes' programs import, and it need not be activated.
    os.environ.setdefault("KESTREL_PYTHON", sys.executable)
    os.environ["PATH"] = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
    os.execv(PROGRAM, [str(PROGRAM), *sys.argv[1:]])
