# generated-label-never-matches-with-fused-multiply-add

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/generated-label-never-matches-with-fused-multiply-add`.

**How it showed.** Built with `-O2 -mfma`, an unpacked "invalid" did not equal its label.

**Cause.** The label and the unpacking were the same sum, but only one was fused.

**Fix.** A label is an exact literal, with Python's value, and unpacking looks labelled and initial values up. Other sums pass through a volatile, so no option fuses or reorders them.

**The same kind.** A program that rounded towards zero was told that its header was stale, since the library read the vehicle's scales in the program's rounding mode. Reading a vehicle, planning, `encode`, `decode` and every C call now round to nearest. The last bits of an unlabelled double still follow the mode in generated C, which may use no library and so cannot set it.

**What failed.** A tester of the fix (a model) found that the first fix wrote hexadecimal floats, which C++14 lacks (generated-header-no-longer-compiles-as-cpp14). They are now whole decimal expansions, and the headers of test_c_header.py are compiled as C++11 too.

**Cost.** Unpacking a scaled signal takes one comparison for each label.

**Test.** `test_the_three_languages_give_the_same_numbers_bytes_and_labels`.
