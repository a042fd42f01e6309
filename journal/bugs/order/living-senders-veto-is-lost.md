# living-senders-veto-is-lost

**Found by** the veto's probes, which a model wrote, on seeds that no cure had seen.

**How it showed.** Most computers misread a frame alike, and delivered it although its sender lived. It took one more fault: an outage, a brief cut or split, or with slow software an error in the objection.

**Cause.** The sender had given its log up without a veto, was resting, had missed a read-back or had missed the majority. Or a computer that had given the frame waived the veto.

**Partly fixed.** [Last words](../../last-words.md) has each cure. A split that hides the objection or every veto is left.

**Tests.** `test_no_try_delivers_wrong_bytes_again`, `test_a_computer_that_gave_a_frame_before_its_objection_waives_no_veto` and `Dispute.ANodeThatHasLostItsLogVetoesOnceWhenItIsAsked`. What is left is `test_no_try_delivers_wrong_bytes`.
