"""The build backend (PEP 517) behind `pip install`: CMake builds, and this packs the result.

It needs only the standard library, so it works on a network that reaches no package index.
"""

import base64
import hashlib
import io
import re
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

Settings = dict[str, str] | None

# A backend runs in the root of the source tree.
PROJECT = tomllib.loads(Path("pyproject.toml").read_text())["project"]
VERSION = re.findall(r"project\(Kestrel VERSION (\S+)", Path("CMakeLists.txt").read_text())[0]
STEM = f"{PROJECT['name']}-{VERSION}"
METADATA = f"""Metadata-Version: 2.1
Name: {PROJECT["name"]}
Version: {VERSION}
Summary: {PROJECT["description"]}
License: {PROJECT["license"]["text"]}
Requires-Python: {PROJECT["requires-python"]}
"""
SOURCES = """.ci .clang-format .clang-tidy .flake8 .gitattributes .gitignore CHANGELOG.md CMakeLists.txt
CMakePresets.json LICENSE README.md bench cmake docs examples experiments hardware journal port
pyproject.toml python scenarios scripts src tests vehicles""".split()


def _cmake(*arguments: str | Path) -> None:
    try:
        subprocess.run(["cmake", *arguments], check=True)
    except (FileNotFoundError, subprocess.CalledProcessError):
        sys.exit("Kestrel was not built. It needs the Debian packages under [build] in scripts/packages.txt.")


def _build(folder: Path) -> Path:
    options = [
        "CMAKE_BUILD_TYPE=Release",
        "BUILD_TESTING=OFF",
        "CMAKE_INSTALL_LIBDIR=lib",
        f"Python_EXECUTABLE={sys.executable}",
    ]
    _cmake("-S", ".", "-B", folder, "-G", "Ninja", *(f"-D{option}" for option in options))
    _cmake("--build", folder, "--target", "kestrel", "_core")
    return folder


def _pack(tree: Path, folder: Path) -> str:
    """Adds the wheel's own files to what CMake installed, and zips them all."""
    python = f"cp{sysconfig.get_config_var('py_version_nodot')}"
    tag = f"{python}-{python}{sys.abiflags}-{re.sub('[-.]', '_', sysconfig.get_platform())}"
    scripts = "".join(f"{name} = {target}\n" for name, target in PROJECT["scripts"].items())
    info = tree / f"{STEM}.dist-info"
    info.mkdir()
    (info / "METADATA").write_text(METADATA)
    (info / "WHEEL").write_text(
        f"Wheel-Version: 1.0\nGenerator: {__name__}\nRoot-Is-Purelib: false\nTag: {tag}\n"
    )
    (info / "entry_points.txt").write_text(f"[console_scripts]\n{scripts}")

    name = f"{STEM}-{tag}.whl"
    record = ""
    with zipfile.ZipFile(folder / name, "w", zipfile.ZIP_DEFLATED, strict_timestamps=False) as wheel:
        for file in sorted(filter(Path.is_file, tree.rglob("*"))):
            digest = base64.urlsafe_b64encode(hashlib.sha256(file.read_bytes()).digest()).decode().rstrip("=")
            record += f"{file.relative_to(tree)},sha256={digest},{file.stat().st_size}\n"
            wheel.write(file, file.relative_to(tree))
        wheel.writestr(f"{info.name}/RECORD", f"{record}{info.name}/RECORD,,\n")
    return name


def build_wheel(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    """The setting `prebuilt` names a CMake build folder to pack, in place of building."""
    with tempfile.TemporaryDirectory(prefix="kestrel-") as scratch:
        build = (config_settings or {}).get("prebuilt") or _build(Path(scratch, "build"))
        tree = Path(scratch, "wheel")
        for component, prefix in ("wheel", tree), ("common", tree / f"{STEM}.data/data"):
            _cmake("--install", build, "--component", component, "--prefix", prefix, "--strip")
        return _pack(tree, Path(wheel_directory))


def build_sdist(sdist_directory: str, config_settings: Settings = None) -> str:
    packed = io.BytesIO()  # so that a failure leaves no file
    with tarfile.open(fileobj=packed, mode="w:gz") as archive:
        for source in SOURCES:
            archive.add(
                source, f"{STEM}/{source}", filter=lambda file: None if "__pycache__" in file.name else file
            )
        info = tarfile.TarInfo(f"{STEM}/PKG-INFO")
        info.size = len(METADATA.encode())
        archive.addfile(info, io.BytesIO(METADATA.encode()))
    name = f"{STEM}.tar.gz"
    Path(sdist_directory, name).write_bytes(packed.getvalue())
    return name
