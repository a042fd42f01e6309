# The check of a live backup refused sound runs

**Found by** a model tester of that check, within twenty minutes of its landing.

**How it showed.** Under a retention limit, three killed runs could not resume: one with a rotten block, one whose bus's folder had old copies of the rigs' disks, and one that 0.8.0 had made with `--keep`. `check` also blamed the last.

**Cause.** The check refused any new breach of Durability, on any disks that lay in the folder. A checkpoint of 0.8.0 does not say how far the disks have dropped, so the checker took forgotten accepts for messages that were never accepted.

**Fix.** The invariant is that *a resume is refused only if the disks that it will use lack a stream's last message*. Any other loss is the verdict's. The checker takes the disks' limits from an old checkpoint.

**What is left.** A killed run whose last message of some stream has rotted on every disk is still refused.

**Tests.** `test_a_killed_run_with_a_rotten_block_resumes_and_tells_of_it`, `test_a_killed_bus_resumes_beside_copies_that_were_gathered_while_it_ran` and `test_an_earlier_releases_checkpoint_voids_no_last_message`.
