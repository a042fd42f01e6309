# DBC signals

**Where they live.** A vehicle could point at its DBC file, or hold the signals itself. A run's record, a remote node
and a campaign's replay all get the vehicle as text and nothing else, so a pointer would have had to be resolved and
shipped in each. They are in the vehicle file. The cost is size: the largest sample, a car of 148 messages, goes from
19 kB to 528 kB, and a one-second run of it from 0.21 s to 0.25 s.

**Packing is our own.** Debian 12 has no C or C++ library for it. canmatrix is Python, and `history` and C++ programs
need the same values as Python programs, so using it would have meant two implementations. There is one, in C++, and
the tests compare it with canmatrix on random payloads, for a made-up file and for a real car's.

**Numbers.** `raw * 0.1 - 40` in doubles gives 0.10000000000000142 for 401. Where scale and offset are short decimals,
the sum is done in whole numbers and divided once, which gives 0.1. Values are `long double`, so a 64-bit counter keeps
every bit.

**Sixty-four bits.** That was not enough. Start values, offsets and limits were doubles, labels and `when` were signed,
a label went to its value and back, and any scaled value left as a double. Now programs and the history work from the
raw value. `__float128` everywhere would have been less code, but C++ programs could no longer print a value. Giving
Python a `Decimal` for wide signals would break `value * 0.5`, so it gets a `float` that remembers its fraction.

**Encodings** are not guessed: nearly every GBK file is also valid Windows-1252. `--encoding` converts the whole file
before it is split, since half of a Shift-JIS character can be a backslash. Without it each string is still tried as
UTF-8 first, because files that were edited in two tools hold both.

**Limits are not enforced.** Only the bits limit a value. Files that state `[0|1]` for wide signals would otherwise be
unusable.

**Stray text.** The first reader let a statement run on to the next keyword, so a note under `BU_` became nodes, and a
mistyped `BO_` vanished. Skipping `#` lines would have fixed one example. Now a statement without a semicolon ends with
its line, unless a comma or an indent continues it, and anything else is refused. A signal that cannot be read costs only
that signal, with a remark, because such files imported before signals were read at all.

**Send types** were matched by substring, so `NonCyclic` was cyclic and `EventPeriodic` had no events. A list of known
names would fail on the next tool's. Now the words for a plain cycle are taken out of the name, and whatever is left
counts as events: an unknown name gets a remark instead of a wrong rate. For several cycle times canmatrix takes the
greatest common divisor. We take the shortest, which is the least traffic that refreshes every signal in time.
