# Installing with pip

`pip install` gave an empty "UNKNOWN 0.0.0", because `pyproject.toml` held only the linters' settings.

| backend | outcome |
| --- | --- |
| scikit-build-core | The usual choice for CMake. Debian 12 does not have it, so it could not be tested. |
| setuptools | pip fetches it from an index for every build. With none in reach that fails: "No matching distribution found for setuptools". |
| our own, in the tree | Needs nothing but the standard library. CMake's `wheel` component lays the files out, and about 100 lines zip them. |

Ours was chosen, since a build machine for flight software often reaches no index either.

**Which Python runs a node's script.** Scripts written to the docs start with `#!/usr/bin/python3`, which cannot see a
virtual environment, and `#!/usr/bin/env python3` sees it only while it is activated. So the installed command is a
short launcher that names its own interpreter in `KESTREL_PYTHON` and then becomes the real program.

**C++ from the same install.** The headers, library and CMake files could sit inside the package, with a command that
prints the way to them, as pybind11 does. They go in the environment's own `include` and `lib` instead: CMake searches
beside every `bin` on the `PATH`, so the user sets nothing, and the rules are those of the system install. It costs a
second copy of the library.

**The source archive** came from `git ls-files`, which fails outside a clone. Packing the whole folder would take in
environments and run folders, so the top-level names are listed, and a test compares the result with git's.

**The test** packs the build under test (`prebuilt`), in about 5 s, since compiling again would add minutes to CI.
`KESTREL_TEST_BUILD=1` makes it compile.
