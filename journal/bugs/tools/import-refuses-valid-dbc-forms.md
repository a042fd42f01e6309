# import-refuses-valid-dbc-forms: two valid forms of DBC were refused

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** Status 2 for a comment with `\";` at the end of a line, and for nodes on unindented lines under `BU_:`.

**Cause.** An escaped quote before a semicolon always closed a string, for the sake of paths that end in a backslash. `BU_` went on only on an indented next line.

**Fix.** Such a quote closes only if no plain one does before the next statement. `BU_` goes on over any lines, with a remark for each. Taking every line was tried first, and made nodes of a sentence under the list. So several words directly under a one-line list are still refused.

**Cost.** None.

**Test.** `test_dbc_forms.py`: `test_a_comment_ends_only_at_its_last_quote` and `test_nodes_may_follow_on_any_lines`.
