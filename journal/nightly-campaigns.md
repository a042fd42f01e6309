# Nightly campaigns

## The problem

A model that tried Kestrel as a new user ran 2,000 seeds, and had to match six failures by eye against the known issues. It could not run a campaign over its own manoeuvre, or vary its plant.

## Choices

None of these needed a measurement.

- **`--vary` becomes a `[[force]]` on a plant's input.** A new kind of parameter would have needed a call in three languages, and a place in scenarios and records. A force already has all of those,
  so a saved failure replays with no more work. The price is that the value comes with the first step, and not in `on_start`.
- **Each name has its own stream of random numbers**, so adding a second `--vary` changes neither the first nor the faults.
- **Random faults ignore the scenario's.** To keep both inside the bound, every mixer would have had to understand any scenario. `--within-bound` already judges each draw by its record.
- **A failure is new by its check, or by its seed.** By check alone, a second bug in a user's program would hide behind the first, since both are `program/assertion`. By seed alone, nothing could be said
  when the seeds or the vehicle have changed. The failure's words were no use, since they hold times and names that move with any change.
- **An old failure still fails the command.** A baseline is last night's result, and not a list that anybody has accepted.
