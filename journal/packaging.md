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

**The test** packs the build under test (`prebuilt`), in about 5 s, since compiling again would add minutes to CI.
`KESTREL_TEST_BUILD=1` makes it compile.
