# K25: other tools reject or misread our length codes (no breach)

**Found by** its author, and listed as a limit of 0.4.0. Judged by a model that did not write the code.

**How K25 shows.** python-can rejects the `_9` to `_F` of a candump export, and sigrok 0.7.2 takes those codes for CAN FD's lengths.

**Why it stays.** The export is right: classic CAN allows the codes, and that is how candump writes them. Without them `decode` could not read it. The faults are in those tools.
`--format candump8` is for python-can, and the manual has the line that mends sigrok.

**Tests.** `test_python_can_reads_the_default_protocol_without_its_length_codes` and `test_sigrok_decodes_every_frame_of_a_run`.
