"""Builds the libraries in shims/ that stand in for parts of the system."""

import subprocess
from pathlib import Path


def preload(name, folder):
    """Gives what to add to a command's environment."""
    library, source = folder / f"{name}.so", Path(__file__).parent / f"shims/{name}.cpp"
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", library], check=True)
    return {"LD_PRELOAD": str(library)}
