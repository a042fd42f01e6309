# Stating how often wrong bytes get through

The manual said "once in 430 years". That multiplied the rate of misreadings by the chance of a second fault, as if the two were independent.
A sender with a failing supply or stub may garble a frame and then stop, and then the veto helps not at all. The figure was also Kestrel-9's alone.

| option | Kestrel-9, an hour | verdict |
| --- | --- | --- |
| Independent faults | 3 × 10⁻⁷ in the study | Too good, for the reason above. |
| No credit for the veto | 3 × 10⁻³ in the study | True only if every garbling stops its sender. |
| Both, as a range, from each vehicle's plan | 8 × 10⁻⁷ to 8 × 10⁻³ | Chosen. |

The study took one in 25 to pass the count, as the manual had. Weighted by their rates, the forms that the planner gives Kestrel-9's streams pass one in 8.
`analyze` assumes that a garbling keeps the identifier, which is the worse case: one with another identifier must also hit a stream's next count.
A test holds the formula against the codec, with random bytes.

It leaves out frames that are off their schedule, unless the stream is sporadic, and two misreadings that agree. Longer checks lost in the study:
two more bits cost Kestrel-9 its proof of bulk, and it takes 14 to match the veto.
