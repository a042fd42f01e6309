# last-message-goes-with-an-unread-file

**Found by** a tester (a model) at 03a5c694, by reading. No run showed it.

**Cause.** A file that could not be read was kept only if its summary claimed something above the limit, so one with only a last message was deleted at the next seal. The same reading found that a disk vouched for its last messages while a later, unaccepted one hid one of them.

**Fix.** A file goes only when all that it holds or may hold is covered, and a last message that cannot be read is not. Only a safe message takes another's place.

**Tests.** `Cover.ASegmentThatCannotBeReadKeepsItsLastMessage` and `Cover.ALaterMessageThatIsNotSafeTakesNoPlace`.
