# xtce-that-real-readers-misread: a number with one label, and an opcode after a little-endian argument

**Found by** a model tester, from the sources of space_packet_parser 6.2.0 and Yamcs 5.14.3. The first was confirmed with that parser.

**How it showed.** A signal with the one label `255 = "invalid"` made every other value unreadable. By Yamcs's rules, `move` with a 16-bit target was sent as `close`.

**Cause.** The export was valid XTCE, and had met only the project's own reader, which was more forgiving. An enumeration lists all that is valid. A second parameter for the labels needed a location, which that parser ignores.
Yamcs writes a fixed value in the byte order of the argument before it.

**Fix.** The invariant is that *the export uses only what those readers take alike*. An enumeration lists every value of its bits. Any other signal is one number, with its labels in the description. Fixed bits that would follow a little-endian argument come before all arguments.
The tests' reader now has both rules.

**What else was tried.** The first form treated arguments like parameters, and a tester saw that a key with the labels 85 and 170 then took any value. An argument lists only its labels. Making a number of every signal whose labels leave a value out is simpler, but a mode of 8 bits with three labels then loses their names. Ranges with `maxValue` would list a wide signal, but by the tester's reading that parser knows single values.

**Cost.** `STREAM_SIGNAL_label` is gone, and a state of over 8 bits is a number. Neither real reader was run on the new export, since neither is in Debian or conda-forge.

**Test.** `test_a_number_with_a_label_is_read_in_sequence_at_any_value` and `test_a_command_keeps_its_opcode_after_a_little_endian_argument`.
