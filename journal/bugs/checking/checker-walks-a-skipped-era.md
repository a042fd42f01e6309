# The checker walks through a skipped era (open)

**Found by** a model that tried to show [a shelved cover](../durability/shelved-cover-loses-to-a-claim.md). It is older than the cure of claims.

**How it showed.** With the vehicle of `test_shelved_claims.py`, a flew with a blank disk while b's was full and the sender off. Then a's old disk flew beside a blank one of c, and then c's was put back. That last resume took minutes, and `kestrel log` was stopped after four.

**Cause.** A stack shows `Durability::judge_drop`, which visits every position of a dropped range. Between eras that can be billions.

**To try.** Step with `next_held`, as `note_strays` does.

**Test.** None, since only its time shows it.
