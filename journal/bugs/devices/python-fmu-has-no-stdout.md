# python-fmu-has-no-stdout

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/python-fmu-has-no-stdout`.

**How it showed.** What a PythonFMU model printed was lost, and `sys.stderr.write` failed the run.

**Cause.** The FMU's process is forked without an exec, and had Kestrel's streams, which have no descriptor.

**Fix.** Both children that load an FMU put the plain streams back first.

**Cost.** None.

**Test.** `test_what_an_fmu_prints_or_logs_is_kept`.
