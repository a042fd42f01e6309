# corrupted-refusal-kills-the-node: the link did not know one refusal

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** A node that refused a message as `corrupted` was dropped for a malformed event.

**Cause.** The check of a reply named the last reason, and another was added after it.

**Fix.** It goes by the table of names.

**Cost.** None.

**Test.** `Replies.CarryEveryReasonForARefusalAndNoOther`.
