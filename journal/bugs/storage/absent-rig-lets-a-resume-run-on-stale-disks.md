# absent-rig-lets-a-resume-run-on-stale-disks

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How absent-rig-lets-a-resume-run-on-stale-disks showed.** With one rig off, two out-of-date disks founded a group, and gathering then overwrote the only copies of accepted messages.

**Cause.** The resume was refused only on hearing the last computer.

**Fix.** When the wait ends, it is refused if the computers heard could found a group and none has the last part's first accept. A later launcher that would complete such a group is turned away. Refusing whenever no disk heard has it was rejected: rigs may soundly come late.

**Cost.** If a stale majority attaches before the one fresh disk, and after `--wait`, one launcher must be run again.

**Test.** `test_stale_disks_are_refused_while_a_rig_is_absent`, `test_stale_disks_that_come_late_form_no_group`, in `tests/system/storage/test_resumed_disks.py`.
