# plain-swaps-outrun-the-refill

**Found by** a tester, a model that did not write the code.

**Showed:** disks that were emptied in turn, as slowly as Durability asks, lost 109 to 690 accepted messages on four vehicles. One, of only urgent and prompt data at 60% load, lost none on 0.4.0.

**Cause, on that one:** a snapshot took over 60 ms, and the frames of that time overflowed the joiner's room. It asked again for up to 2 s, and the snapshots took over half of the refill's time.
The first guess, the gap between snapshots during a refill, was wrong: the trace showed them back to back.

**Fix:** a computer has four times the room. It now rejoins in time there. At 64.5% load (K60) nothing is lost any more, but a rejoin can still take 354 ms.

**Cost:** 33 bytes of a computer's memory for each byte of a snapshot, and 8,448 more. Other nodes are unchanged.

**Tests:** `test_a_vehicle_with_less_of_such_messages_refills_in_time`, `test_a_vehicle_of_only_urgent_and_prompt_messages_refills_in_time`.

## The other vehicles, and their kind

A script drew 362 vehicles (125 kbit/s to 1 Mbit/s, 3 to 9 computers, some with a node that flaps, noise or a dead bus) and emptied every disk, the last as soon as the spare
time of the same run with its disks kept could have copied the log. 88 of those runs lost 40,395 messages.

| cause | fix |
| --- | --- |
| Copying began only after the newcomer's admission and a census, often two. | A blank disk gives notice, and the others copy what they hold. A pressing census replaces a waiting one. |
| The bus was idle from a server's crash until its removal. | A holder takes over after 500 idle bit times for each holder before it. A census goes on without a silent computer. |
| Each swap cost two more censuses. | They wait for 64 times their length of copying, and for the end of a short refill. |
| Waiting for lulls lost up to a twentieth of the spare time. | A lost disk's pages take every gap. |
| The debt left out the entries between a start and its snapshot, and was understated while the slowest data caught up. | Both are counted. |
| A last holder that flapped waited 145 ms for each snapshot, and a census without it forgot its copies. | It gets one at once, and is awaited. Beside such a computer the refill runs 80,000 bit times ahead. |
| A new disk whose computer flapped got no long page whole. | It is sent pages of 64 entries. |

It also pressed without need. It took no account of dense pages still to come, dropped its lead at each census, and counted rinses as spare time and a newcomer's later absences as losses.

**Result.** 48 of the 362 lose 16,343. With a quarter more time, 11 of 184 others lose. If each disk waits for the whole refill of the last f, none of 235 do (2 before).
Of 3,000 campaign seeds from 201000000, 30 miss a deadline (37 before, 18 on 0.4.0).

**Cost.** Beside a computer that flaps, the most patient data is refused sooner and for longer.

**Tried.** A lead of 8,000 bit times, in place of 16,000, spares three of those seeds, but four more drawn runs lose. A code for streams by their rate would save 1.3 bits of about 65, and was not built.
Salvaging a page each time that it was asked for again struck off entries that a later newcomer lacked.

**Open.** Nearly all that still lose have a short log or no patient data. A swap's snapshot, notice and broken page take 5,000 to 25,000 bit times, which Durability counts as spare, and pages
of 8-byte messages win back only 3%. The rest can come only from prompt data.

**Tests**, in test_refill_pace.py: `test_swaps_follow_each_other_quickly_on_a_slow_bus`, `test_the_last_copies_are_on_a_computer_that_flaps`, `test_four_disks_go_at_the_last_moment_of_a_short_refill`,
`test_one_of_three_computers_flaps_while_the_other_disks_go`, `test_five_disks_go_within_two_seconds_beside_long_snapshots`. The expected failure is
`test_every_disk_goes_within_one_refill_on_a_vehicle_without_patient_data`.

## A third rank

A second script drew 250 harsher plans: short logs, often only 8-byte prompt messages, one in eight with a power cycle. 100 lost data.

**Fix.** When more than f disks lack an entry, and patient data cannot make up the debt, parts and asks go ahead of all but urgent data. 31 of the 250 still lost, nearly all with a power cycle, a
computer that flaps, or swaps within 60,000 bit times of each other.

**Cost.** In about 110 of the 250 the control class is now late, and in 20 more than before a rejoin is. About one campaign run in 1,000 newly misses a control deadline. On a vehicle with that rank, no stream
but the urgent has a bound under `all`. Three ranks share the identifiers of two, which can slow a refill by 1.2%.

**Tried.**

- On a nearly full bus the overtaken data kept pleas out for up to 13 s, the group restarted, and data was lost that had been kept before. So vehicles above 80% have no third rank, and stay open.
- Overtaking only for the very last copy left 61 losing, against 36 at that time. Doing without it where patient data is a tenth of the bus left 50, against 30. Capping the backlog while a computer is away left 49, against 38.
- Light vehicles do not have spare time enough. Of 114 plans at 3% to 22% load, 44 lost data with no pressing, 21 with it, and 14 with the third rank. So their patient data still has no bound under `all`.
- The moved identifiers showed that a computer took another plan's beats for asks, and founded a second group. The joiner now sees every frame of a vouch's size.

**Tests.** `…without_patient_data[no-patient-data]` and `[power-cycle]` now pass. `[short-log]` and `[new-disk-flaps]` are still expected to fail.

## Stages, and a false credit

**Found by** a tester (a model): longer data frames had made `nine-computers` lose data at 4 seeds of 20, even with its swaps moved 1.5% apart. The other causes came from traces of the 31 plans.

| cause | fix |
| --- | --- |
| A disk wrote a page only at its end. A power cut or a moment's absence cost it up to 24,000 bit times of copying. | A new disk writes and syncs each stage as it passes. |
| Each of those syncs, and each page's, was announced. | They are not. |
| A sender's crash cost up to 5,900 bit times of its page, and all of a short one. | Stages are parts of the page's own length: eighths for the last 512 entries, or else quarters. |
| A blank disk's needs were added to those of a refill that a power cycle had broken off. Each page then paid twice, and the refill never pressed. | Only what is not listed is added. |
| The third rank's lead of 4,000 bit times was less than one swap costs. | It is 8,000 once more than f disks are lost. |

**Result.** 25 of the 250 lose 3,524 messages, against 31 and 7,589, and 92 and 15,019 at cb807c0b. One of the 25 is new. 13 have a power cycle, and 7 a computer that flaps.
`nine-computers` has its first times back, and loses nothing at 40 seeds.

**Cost.** A new disk syncs up to eight times for a page. A refill's last two pages are 1% longer. Control is late in 117 of the plans, against 112.

**The fix caused a bug,** which the campaign found before it landed: 67 of 11,000 runs newly failed. A census in mid-page found the first stages on the new disk. They earned no credit, the asker asked
from their end, and the server sent most of each later page twice. A census now credits them, and an ask from within the page under way is dropped.

**Tried.**

- Eighths in every page slow a refill by 1%, and Kestrel-9 then lost data as a sensor flapped. Sixths kept less than quarters of a page that was cut short early.
- Pressing a census as soon as a blank disk gives notice made that disk the asker, and lost two plans too.
- Overtaking at once and in full saved only 3 of the 31, and made control late in 63 more. So the time of overtaking is not what limits it.
- Overtaking while a computer joins saves 4 more, but makes 9 more rejoins late, and then more than f disks are lost at once in 4 more.
- A lead beside a computer that flaps, keeping the debt while it is away, and charging for pages that it missed each saved one plan or none.

**Open, and not shown to be impossible.** A plain frame takes 114 bit times for 8 bytes. No CAN frame holds more than 96 bits in about 135, and an entry needs about 70, so the densest page could gain 14%. Ours gain 3% to 6%.
A power cycle idles the bus for about 20,000 bit times, which Durability counts as spare. So any log under 140,000 bit times needs data's time, or copying without a group, and Kestrel has only the first.
`[short-log]` is 16,600 bit times of log with two snapshots and two dead senders, and now loses 26 messages for 38. In `[new-disk-flaps]` the swaps and the flapping cost four computers their quorum again and again,
and each restart wipes the debt. Vehicles above 80% have the stages, but still no third rank.

**Tests:** `test_nine_computers_outlive_their_swaps_at_other_seeds`, `test_the_start_of_a_page_outlives_a_power_cut`, `test_a_swap_in_a_refill_that_a_power_cycle_broke_off_pays_for_no_page_twice`,
`test_a_refill_presses_for_no_debt_that_it_does_not_owe[a census in mid-page]`.
