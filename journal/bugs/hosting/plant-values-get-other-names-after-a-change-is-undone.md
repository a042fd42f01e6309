# plant-values-get-other-names-after-a-change-is-undone

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/plant-values-get-other-names-after-a-change-is-undone`.

**How it showed.** After a resume added an input and the next took it away, the level was plotted with the pressure's values.

**Cause.** The writer and the reader both went by the file's first heading.

**Fix.** Both now use the last heading before their place in the file.

**Cost.** A plot of a late stretch skims the lines before it, where it used only bisection. A heading at every resume would have broken users' CSV readers.

**Test.** `test_a_change_of_its_values_that_is_undone_gets_its_heading_again`, `test_a_stretch_is_read_by_the_heading_that_it_stands_under`.
