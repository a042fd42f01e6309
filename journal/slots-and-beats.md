# Slots and beats on the ticks

*Measured on the prototype of the present core, which 4752f98 holds as `--protocol chain`. "Today" is [the rounds core](rounds-core/README.md).*

**The calculation held wherever the channel kept to the omissions that it assumes. The channel does not, so Kestrel-9 is still not proved.**

## Built

1. Life-signs go in fixed slots, every sixth beat. Polls are gone. After a burst, a plain vouch wakes resting members first.
2. The tick's round of vouches is the beat. Beat frames and rounds for nearly-due slow frames are gone.
3. Primers wait until no urgent frame is unconfirmed. A resumed node's urgent frame ranks below the vouches. Renewals already kept their mailbox.
4. A slow frame rides in its node's slot.
5. The heaviest stream goes last in its class, disk announcements below control, and snapshots below telemetry.

## Measured on Kestrel-9

Each row adds one step. Times are in ms: attitude / control / telemetry / bulk. "Faults" is the worst of mission, one-bus-edge and storm, one run each. All three held in every row.

|step|overhead|no faults|faults|removal|failing of 1,500|
|---|---|---|---|---|---|
|before|22.5%|0.86/4.0/5.8/11|1.05/4.2/15/82|15.5|31|
|1|25.8%|0.87/3.6/5.8/12|1.07/4.1/34/132|16.9|42|
|2|23.7%|0.86/3.3/5.8/11|1.07/4.0/11/77|17.3|34|
|3|23.7%|0.87/3.3/5.8/10|1.03/4.1/11/80|17.4|32|
|4|19.9%|0.87/3.3/17.4/14|1.05/4.1/18/55|17.4|28|
|5|19.9%|0.87/3.3/17.4/12|1.04/3.6/18/27|17.4|31|

Slots alone cost 3.3 points of load. Step 2 saves 2.1 and step 4 saves 3.8. Step 3 showed no gain.
About 600 bursts of 50 frames, on three vehicles, removed nobody. Of the hard cases 108 of 120 hold, as before, but not the same ones.

## Adversary against calculation

The calculation uses 4-byte vouches, and omits the disk announcements' 1.2%. Each search had 6 to 30 climbs.

|faults|target|calculated|found|found before|
|---|---|---|---|---|
|crashes|attitude|1.46|**1.50**|3.49|
||control|7.2|4.0|7.0|
||telemetry|21.3|19.1|69|
||removal|19.2|18.4|18.2|
|crashes, one bus out|attitude|1.46|1.40||
|the same, five omissions|attitude|1.96|1.77||
||control|9.4|4.0||
||removal|19.7|18.5||
|whole bound|attitude|2.12|**3.51**||

- At 1.50 a medium stuck dominant, and more than two frames failed.
- Under the whole bound nine of twelve climbs passed 2 ms. Even the calculation fails there with 4-byte vouches.
- With snapshots above telemetry, a search reached 33.7.
- One commit earlier, searches found control 5.4, removal 18.8 and whole-bound attitude 11.9. These searches are far from exhaustive.
- The attitude search under crashes also broke Membership: two-flip errors and a dying medium excluded correct nodes. It broke a promise before, too.

## Rules that cost promises

- **A guardian that never repeats a slow frame** raised failing runs from 32 to 59, since healthy streams with tiny payloads repeat themselves. It was taken out. Urgent data and vouches keep it.
- **Riding broke Agreement at first:** a babbler's old slot frame passed as new. Slot identifiers now have their own primers. The last campaign shows no such breach.
- **Removal has less margin.** Three runs miss 20 ms, against two before. One has heavy noise.
- Lower snapshots added two late rejoins.
- One run of an earlier commit removed a correct computer whose frames were failing. Its cause is not established.

Step 4 also exposed an older breach of Agreement, now closed: a computer with the wrong plan answered asks, and its replies passed for data.

## Left

- A babbler can repeat its slot frame every 10 ms, above the beat. Two raised attitude from 0.88 to 1.05. The calculation allows none.
- `late` is still too cautious. With five omissions it flagged a message delivered in 1.60 ms.
- A frame already offered does not move into the slot, as the calculation assumes.
- The disk bit, the snapshot budget and primers in turn are not built.
