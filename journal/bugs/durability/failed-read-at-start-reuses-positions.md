# failed-read-at-start-reuses-positions: a read error passed for a blank disk

**Found by** a follow-up of leads in the core (a model that did not write the code), at 59ef98c9.

**How it showed.** One `pread` failed on each disk at a start. Era 1 was founded again, and 250 accepted messages were overwritten by
position.

**Cause.** The medium gave an error as an empty buffer, a size of 0 or an empty folder, and a scan took that for the end.

**Fix.** The medium tries four times and then throws `ReadError`. A scan goes on past the sectors that fail. Since stamps only rise, the era
is known if an intact block follows the last error. If none does after half a second of trying, the disk counts as blank and failing, and is
not written. It opens later if it hid no era, or once the others have a group. Two leads were of this kind: retention deleted a segment that
was only unreadable, and one error in a sealed segment made a hole of all the rest of it. `kestrel log` names a disk that it cannot read in
full.

**Cost.** If most disks are unreadable for over half a second at a start, there is no group until their computers are restarted. The stack
asks for the era once, and a call that it had begun for a hidden era's number could otherwise succeed.

**Test.** `ReadErrors.*`; `test_a_disk_that_cannot_be_read_is_not_taken_for_a_blank_one`.
