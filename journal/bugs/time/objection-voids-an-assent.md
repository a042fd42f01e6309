# objection-voids-an-assent

**Found by** the adversary, with one bus out. A model traced it.

**How it showed.** Beside a guarded babbler that repeated an objection, an attitude message of Kestrel-9 waited for the next round. A third fault then made that 10.5 ms.

**Cause.** An objection voids the calm vouches that have counted as assents. It also wiped out the real assent that such a computer had sent since. That computer had delivered, and so sent no other, and the reader had two of three.

**Fix.** The invariant is that an assent counts whatever its sender has vouched before. A reader forgets the calm vouch once an assent covers as much.

**Test.** `Disputed.AnObjectionVoidsNoAssentThatHasFollowedACalmVouch`.
