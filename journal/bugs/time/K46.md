# K46 (open)

**Found by** campaigns.

**How it shows.** Nearly full vehicles miss deadlines without a fault, often with a stream's first message.

**One cause.** At a run's start, slow messages that ride in the life-signs' slots outrank waiting control frames, by 500 bits a beat.

**Tried.** No riding during a run of four prompt frames cured 6 of 0.4.0's 52 missed deadlines in 8,000 seeds. The analysis would lose its bounds for riders, so it was left out.

**A second cause.** A control message that is ordered just after a beat waits for the next, even if that is past its deadline. Of 20,000 campaign runs, 42 miss a control deadline with a first message, most by under
1,000 bit times, so this looked like the main cause.

**Tried.** Computers vouched early for a prompt message that the next beat would be too late for. That cured 9, 8 and 4 of the 42, with 200, 400 and 700 bit times to spare. The guess was wrong: in the others the bus is
full right up to the deadline, and the extra round pushed later messages out by a whole beat. It would also wake every computer for every prompt frame, so it was left out.

**What fills the bus.** In seed 81000114, 35 control streams are released at time 0. Their first frames are long, and life-signs and beats take about 2,300 of the deadline's 10,000 bit times. Leaving out the first lap of life-signs
would have every quiet node called at once, six beats later.

**Tests.** The known failures `burst.*`, `run.a_vehicle_at_72_percent…` and `run.a_vehicle_of_only_urgent…`.
