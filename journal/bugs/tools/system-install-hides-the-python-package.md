# system-install-hides-the-python-package: Python did not find the installed package

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** After `cmake --install`, `import kestrel` failed.

**Cause.** Debian searches `lib/python3/dist-packages` only under `/usr`. The tests set `PYTHONPATH` to it, which hid that.

**Fix.** It goes to `lib/python3.11/dist-packages`, by the version that it was built for, which is searched under `/usr/local` too.

**Cost.** A `PYTHONPATH` that names the old place must change.

**Test.** `test_packages.py`: `test_debians_python_finds_the_package_after_an_install_for_the_system`.
