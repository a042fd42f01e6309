# strict-fmus-are-muted-or-refused

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/strict-fmus-are-muted-or-refused`.

**How it showed.** A unit of FMI 3 logged no warnings, and one of FMI 2 refused its input.

**Cause.** Logging was off, and inputs were set before Initialization Mode.

**Fix.** Logging is on, and inputs are set within that mode.

**Cost.** None.

**Test.** `test_what_an_fmu_prints_or_logs_is_kept`. The FMI 2 unit of `test_variables_are_mapped` now fails if its input is set early.
