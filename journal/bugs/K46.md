# K46 (open)

**Found by** campaigns.

**How it shows.** Nearly full vehicles miss deadlines without a fault, often with a stream's first message.

**One cause.** At a run's start, slow messages that ride in the life-signs' slots outrank waiting control frames, by 500 bits a beat.

**Tried.** No riding during a run of four prompt frames cured 6 of 0.4.0's 52 missed deadlines in 8,000 seeds. The analysis would lose its bounds for riders, so it was left out. The other causes were not traced.

**Tests.** The known failures `burst.*`, `run.a_vehicle_at_72_percent…` and `run.a_vehicle_of_only_urgent…`.
