# brief-cut-of-two-computers-makes-k9-attitude-late

**Found by** a tester (a model that wrote none of the code). Another found it with one computer, as one-brief-cut-of-one-computer-makes-k9-attitude-late.

**How it showed.** After a short cut of one or two computers, Kestrel-9's attitude messages took up to 2.37 ms. In 0.6.0 they took 1.92.

**Cause.** The computers came back with other logs and sent vetoes. Readers then waited 345 µs for a second veto that never came and could have added nothing, and held every sender's messages for it.

**Fix.** Readers wait only for a veto that could still stop something.

- A first veto that covers all of its sender's frames in the reader's log needs no second.
- Vetoes have their senders' order. A frame that wins an arbitration a reaction after the majority shows that no better-placed sender has one, and those senders' entries are delivered.
- A computer's vouch upholds its own frames. So one that must disown a frame sends that veto first.

The second rule needs a free mailbox, so it does not apply to stock adapters, one mailbox or slow software. A spare also no longer takes its vouch back for a regular whose log differs.

**Wrong guess.** The first rule alone gives 2.13 ms on the traced run, by its frames' times. And we took a free mailbox for certain. A sender that is itself on the wire may load its veto
behind that frame, and miss one arbitration. Fresh vehicles of the sweep found that (`VetoSweep.AVetoThatMissesAnArbitrationIsAwaited`), and readers now give such a sender one more frame.

**Tests.** `test_brief_cuts_of_two_computers_cost_no_deadline` and `test_a_cut_of_one_computer_that_ends_in_a_tick_costs_no_deadline`.
