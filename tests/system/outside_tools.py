"""Running other people's CAN tools."""

import os
import re
import subprocess

from running import HANG_S


def tool(*command, **options):
    return subprocess.run(
        command, capture_output=True, text=True, check=True, timeout=HANG_S, **options
    ).stdout


def with_mended_decoder(root, folder):
    """As docs/tools.md says. Sigrok gives data to a remote frame, and CAN FD lengths to codes over 8."""
    steps = re.search(
        r"^cp -r /usr/share/libsigrokdecode.*\nsed .*", (root / "docs/tools.md").read_text(), re.M
    )
    folder.mkdir()
    tool("sh", "-ec", steps[0], cwd=folder)
    return os.environ | {"SIGROKDECODE_DIR": str(folder)}
