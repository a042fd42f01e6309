# Where a pool's limit lies

**The question for borrowed machines.** How near to its cores' worth does a pool fly 256 Kestrel-9s, unpaced and paced, and what does it cost when a server's machine fails at the peak?
One machine cannot answer it: paced, 256 vehicles need over a hundred cores, and their syncs already fill one disk at a hundred.
