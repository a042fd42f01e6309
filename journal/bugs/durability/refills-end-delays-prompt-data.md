# refills-end-delays-prompt-data

**Found by** a model that audited the tests' ceilings. It is K56.

**How it showed.** On a vehicle with 2% of its bus to spare, a class of 14 ms took over 400 ms just after data had given way to a refill.

**Cause.** Its messages had been refused meanwhile, so each stream's next was off its schedule and took a longer frame. All came at once, and 2% of the bus needs 400 ms for a backlog of 8.
That explanation rests on the time of the late messages and on the cure. The frames were not counted.

**Fix.** On a nearly full bus the streams resume one by one, over an eighth of the time for which they gave way, and 100,000 bit times at most. Three seeds went from 394, 432 and 402 ms to 31, 37 and 30.

**Cost.** About 5% more refusals in those runs.

**Left.** That vehicle misses its deadline without faults too. With seed 2 its messages take 2.5 s, before and after, which was not traced.

**Test.** `test_a_vehicle_of_only_urgent_and_prompt_messages_refills_in_time[4]`, whose ceiling went from 460 to 40 ms.
