# gateways-lose-data-at-a-hand-over

**Found by** the developer of the gateways (a model), who wrote it into the manual. It is K8 of the admitted bugs, and has no folder in shared/bugs.

## Commands at a takeover

**How it showed.** Commands that were delivered between a gateway's failure and its removal never reached the device.

**Cause.** The standby kept none, on the belief that it could not know which had been written. But it hears the segment.

**Fix.** `CommandWatch` keeps the commands that the standby has delivered and not heard. It inherits them once the other gateway has let a chance to write go by.
A gateway that finds it has stalled writes nothing until it has seen the log move again.

**What failed.** In my first form the heir wrote at the view, while the other's last frame was still on the wire. That doubled a command in 4 of 300 random runs.
The second waited for an unbroken silence, which a device that sends every 2 ms never left.

**What no design can do.** Take two runs in which the standby's link fails, and the active gateway then crashes just before, or just after, it writes a command. The survivors see the same in both, and a plain device says nothing.
So the command is lost in one or doubled in the other. The standby cannot tell either from a plain crash, so it writes it. After `removal_ms` of such silence it takes itself for deaf, and forgets.

**Cost.** About 2.3 kB of RAM for each segment of a gateway. At a takeover that inherits, commands wait for two frames and four reaction times.
The checker demands inherited commands only at a crash with no other fault near it.

**Test.** `test_each_command_is_written_once_and_in_order_at_a_takeover` and its neighbours. `test_a_command_that_the_standby_missed_just_before_a_takeover_acts_once` is expected to fail.

## Readings at a return

**How it showed.** If either gateway stalled over the view of the first one's return, a frame near that view was passed on by both or by neither: in 10 of 96 aimed runs.

**Cause.** Each cut the device's frames at its own delivery of the view. The simulator also dated all the frames of a stall by its end.

**Fix.** Both cut at the time when the view was on the bus, by each frame's time of arrival. None of the 96 fails.

**Second fix.** That left a stall's older frames lost, and a return could still reorder. A gateway now keeps a backlog, and one that returns stays the standby. [gateway-claims](../../gateway-claims.md) has the design and its cost.

**Test.** `test_a_frame_near_the_view_of_a_return_is_passed_on_once_though_a_gateway_stalls`. Also `test_a_first_gateway_that_stalls_at_its_return_passes_each_reading_once` and `test_every_frame_of_a_gateways_absence_crosses`.

## A gateway that loses only its segment

I first worked through three designs, and built none.

| design | why not |
| --- | --- |
| The standby submits a frame that has not been delivered after some time. | It cannot tell a deaf gateway from one whose reading is held up by a jam or a refill, and nothing bounds that. So it doubles readings. Nor does it move the commands. |
| The deaf gateway steps out of the view. | It cannot tell a cut link from silent devices, and Membership forbids the removal of a correct node. |
| The standby asks, and the active gateway grants, both in the agreed order. | This is safe, since the grant follows the grantor's last reading. But it adds two streams to each segment, and so changes the plan, proofs and stream numbers of every such vehicle. |

**Fix.** The first of those, made safe: the standby counts only time in which the channel had room, and its reading moves the commands too.

**Partly fixed.** It needs a device that sends, and a cut that lasts until the claim.

**Test.** `test_the_standby_serves_a_segment_that_the_active_gateway_has_lost` and `test_nothing_is_lost_when_the_gateways_lose_the_segment_in_turn`. `test_a_standby_relieves_the_gateway_of_devices_that_send_nothing` is expected to fail.

## A standby that has just joined, or missed frames

**Cause.** Any command's frame that it could not match made it doubt every command of the next deadline. After a silence it doubted all until it heard a command.

**Fix.** Such a frame counts only against a command with its bytes, in the very next delivery. Any frame ends a silence, and a command that it hears clears its doubts of the later ones.

**Test.** `test_a_standby_that_has_just_joined_inherits` and `test_a_standby_that_missed_a_command_inherits_the_later_ones`.
