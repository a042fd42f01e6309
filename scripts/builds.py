"""The two builds that a comparison plays, and the results that are kept for each."""

import argparse
import hashlib
import os
import shutil
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD_FOLDER = "build/release"
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kestrel-compare"


def digest(*parts: bytes) -> str:
    return hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts)).hexdigest()[:32]


@dataclass(frozen=True)
class Build:
    program: Path
    cache: Path

    @staticmethod
    def copy(source: Path, folder: Path, caches: Path) -> "Build":
        """A copy, so that a rebuild meanwhile cannot file results under the wrong program."""
        folder.mkdir()
        program = Path(shutil.copy(program_at(source), folder / "kestrel"))
        cache = caches / digest(program.read_bytes())
        cache.mkdir(parents=True, exist_ok=True)
        return Build(program, cache)


def program_at(path: Path) -> Path:
    return path / BUILD_FOLDER / "kestrel" if path.is_dir() else path


def built(text: str) -> Path:
    if not program_at(path := Path(text)).is_file():
        raise argparse.ArgumentTypeError(f"there is no program {program_at(path)}")
    return path


def parser_for_two_builds(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("old", type=built, help="a built checkout, or a kestrel program")
    parser.add_argument("--new", type=built, default=str(ROOT), help="likewise (default: this checkout)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once")
    parser.add_argument("--cache", type=Path, default=CACHE, help="kept results (default: %(default)s)")
    return parser
