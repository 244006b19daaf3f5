# Shares

Status: current

[SHARES.md](../docs/SHARES.md) has the rules. This page has why they are so.

## The problem

Every archive received and kept everything. At 16.8 GB a day, an 8 TB disk at somebody's home is full in 16 months, and it then counted as dark. Ten years of a national network are 514 TB.
More archives gave no more room, and made each write dearer.

## Which rule places the copies

`experiments/model/shares_model.py` plays ten years at six copies, with cameras at 100 times a gauge, disks of 0.5 to 60 TB, and uplinks of 5 to 1,000 Mbit/s. Each cell gives 420 gateways on 30 archives (the median of five seeds), and then 20,000 on 200 (one seed).
A *pure* rule follows the roster alone, even past a full disk. A *sticky* one leaves old data where it is, and only repairs. A *volume* is 20 GB of one log. *Usable* is six datasets over the raw room, when writes stop fitting. *Moved* is in datasets.

| Rule | Fullest over mean | Usable, % | Moved | Real copies | Longest list, runs | Repair of the largest, days |
|---|---|---|---|---|---|---|
| Pure, by producers | 5.5, 2.7 | 13, 26 | 5.6, 5.0 | 7.9, 8.2 | 411, 3,350 | 7, 9 |
| The same, deleting | 7.2, 3.0 | 13, 32 | 7.3, 6.7 | 6.0, 6.0 | 272, 1,542 | 13, 9 |
| Pure, by volumes | 1.9, 1.5 | 39, 46 | 5.7, 5.0 | 7.8, 8.2 | 847, 5,793 | 6, 1 |
| The same, deleting | 1.6, 1.3 | 58, 73 | 7.7, 6.6 | 6.0, 6.0 | 804, 3,307 | 8, 1 |
| Sticky, by volumes | 1.3, 1.2 | 76, 93 | 3.3, 2.2 | 6.2, 6.1 | 948, 8,691 | 5, 1 |
| **Sticky, by stretches** | 1.3, 1.2 | 77, 93 | 3.2, 2.3 | 6.2, 6.1 | 605, 7,440 | 3, 1 |

- Pure rules, such as Ceph's CRUSH, overfill small disks, and must delete to stay at K. Deletion is a thief's weapon, needs a compactor, and would save the chosen rule 3%.
- Volumes, as in SeaweedFS, need a new field in batches, and gain nothing. Placing single batches would put about a million runs in a have-list.
- Weighting by free room adds 40% to 70% to the longest list, and slows storms.
- With 118 homes and two rented machines there are 6.5 copies, and 7.8 if nobody waits for homes that are off for the night.
- Old archives fill first. At about 80% the model's storms drained at about half of the rate or less in the larger fleets, and one repair took 18 days. So the alert comes at 70%.
- Erasure coding could cut old data to about two copies, but needs deletion, and a shard has no hash that its producer has signed.

The model has monthly steps, one shared view, no liars and no forks. Its rates of failure are guesses.

## Decisions made while building it

**What is new.** A keeper must fetch every new batch whatever others claim, and must not fetch history. Positions do not say which is which: eras and priorities put logs far apart, and the newest reading overtakes a backlog.
So a keeper writes down what was old when it became one, and wants the rest. "All that anybody claims" would let one liar claim the future. So it takes three claims.
The last batch of each log is left out, because the first archive shows that to a wiped card, and a new keeper would have nothing to show.

**One function.** `Share::wanted` gives the positions, and `Ours::gaps` and `Ours::fork` take them. Fetching, `ready`, `sync`, the refill and the alert `no_progress` all asked those two already, so none has a rule of its own.

**Repair has no messages.** Everybody works out the same line, and the first few step forward. Keepers that lack a stretch stand first, so data on its way to them needs no special case. Three things did:

- A stand-in at a keeper's site pushes that keeper back in the line, by the limit on sites. Another archive would then repair what the keeper is about to fetch anyway. So what the keepers could end is left to them for two minutes.
- After its own outage an archive meets the others one by one, and for a moment everything looks scarce. So it acts only on what two reviews in a row have found.
- A new archive has never had the list of one that is dark. If that one is near the top of the order, it stands ahead, as if it had the stretch.

**Passing over.** The design passed over an archive that has a day's work queued, which takes a report of queues in bytes, and claims have no sizes. Instead one more archive steps forward each day, and the slow one goes on. They overlap only by what the slow one fetches.
In danger, a latecomer could begin in the middle of a stretch so as not to overlap. That was dropped on paper: each fetched piece makes two stretches with new middles, and runs would multiply.

**Forks.** The design had holders ask each other for the batch at the end of every overlap. No question is needed. Of two runs that overlap, one ends inside the other, and the holder of the longer finds the fork in its own index.
It takes the short side, and its list then shows two runs over those positions. The other holder cannot tell which of them it lacks, if both end beyond its share, so it guesses, and an answer with nothing new is held against nobody.

**Allowances.** I first let a repair go uncharged, since its source had been allowed to take it. But a liar takes what it likes, and with a stolen gateway could have filled every disk. So only what three archives claim is free.

**Time.** No record has a date that can be believed, so each archive times the 30 days itself. Laptops run too seldom for that, and take the union of the archives' notices. Gateways take the roster at its word, since that only steers an upload.

**Which alerts.** An alert for every unseasoned archive would never end, at two admissions a month. So it comes only if they will take over a tenth of the places. The brake on repairs takes three lost archives, since in a mesh of eight each removal is over a tenth.
`below_three` does not wait for sleepers, though repair does: a laptop that starts at night has never heard a sleeper's list, so it could not agree with the archives.

## What the simulator found

`--shares` plays the usual faults on meshes with small archives. It found these, all in what I had thought was simple:

| Seed | What happened | Now |
|---|---|---|
| 90 | An archive with no room left had rotted, and showed `damaged` for good. | Others replace the copy, and that ends the alert. |
| 112 | The other side of a fork was too large for the room that was left, and the archive was never ready. | Forks go by what is wanted too. |
| 22, later | A small keeper had no room for one large object, and was still open. So it held its place in the line for a day. | Such an archive is full. |
| 190 | An archive had lost its file of waits, took K for a new change, and set about fetching everything for 30 days. | With no memory, it takes the roster at its word. |
| 72, later | A full archive had one side of a fork, and counted as a holder of both. So the other side stayed a copy short. | It does not count where two others have more sides. |
| 177, 223, 345 | A full archive could not fetch the tip of the side that it had the start of, and raised `below_three` for good. | It counts such a claim by position. |

## A scarce side of a fork

`ls` took any claim over a batch's positions for a copy, unless this node had both sides. It now places each claim as the census does. A lazy laptop has no batches to do that with. It could ask for the tips, but could not tell a fork from a twin without the batches' lists.
The holders already know, so they say so, with the bit for `below_three` among the faults that they pass on.

That raised the alarm, and repaired nothing. With each side on three archives that were too full for the other, two holders could die and leave one copy for good, beside six empty archives: by positions there were four.

| Option | Why not, or why |
|---|---|
| Every archive checks every pair of tips | Holders that lag always differ in their tips, so this is a question for each write |
| A full holder lists the other side without its bodies | Its own count is then exact, but nobody else learns anything, and "listed and not held" means damage everywhere else |
| A holder pleads for copies | A second way of repairing beside the line, and a liar's way to fill disks. Drains and counts would still be wrong |
| **A holder says where two runs part** | One fact, which cuts a stretch into its sides. Repair, drains, `ls` and the laptop's count then need no rule of their own |

Only the holder of the longer run can see the difference, and it halves its way back to the fork by asking for single batches. Taking the whole overlap would have copied years of a log for one restored card.
It compares objects and not batches, so twins are never told of. A word counts only for its teller's own run, so a liar takes no copy from an honest claim.
A repairer fetches a side from that side's holders first, since the other could take all its room. This replaced the guess of seed 72.

The test of this found that an archive which had just rebuilt its index took 2.7 MB into a room of 1.5. Its room was measured four times a second, and it fetched sooner.

## An object that is too large

Seed 22 had made an archive full once any object did not fit, so that it gave up its place in the line. One object of 50 MB then made five empty archives of 30 MB full, and later readings got three copies of five.
An archive now names the positions that it has no room for, and the line passes it over only there. It is still full if the object is smaller than what it has stored: otherwise a camera would go on uploading to a keeper that turns each photograph away.

It also downloaded each such object to its end, and again after each start, since only the batch behind the bytes proves the size. Believing the sender's size would let a liar keep new data from a keeper.
So it tells the sender to resume at the last byte, and gets the batch alone.

## Judging it in the lab

The lab first waited until no object was short of copies. In `shares.toml` two archives are destroyed and not removed, so 1,647 of 10,660 objects rightly stayed short: their dark keepers hold their places for a day. The run never ended.
It now waits until each archive has nothing left to fetch, and no object has fewer live copies than K less the dark archives. The checker then counts the copies on the disks.

## Where the time goes

All of these are single runs of the lab on a machine with a load of 100 to 200 on 32 cores. Bytes are by the kinds of frame that archives received.
I tried the simulator first, and gave it up: its queues of 20 ms drop most of what 80 connections offer a thin line, and it ran no faster than real time.

**80 archives against 20.** 404 MB had to be copied five times. At 80 the archives received 2,490 MB of bodies, the gateways' included, so hardly any came twice. But they also received 360 MB of announcements, 220 MB of have-lists, 80 MB of roll calls and 18 MB of `AskAbout`. Those go to every archive, so they grow as fast as the lines do.
The last 18 s were only the wait for a heartbeat to tell of copies that were already made.

Three changes together took it from 103 s to 98 s, and 20 archives from 235 s to 233 s. They were not measured apart.

- A keeper asked all the others about each producer whose turn had come, though it fetches those anyway.
- Receipts come far apart on full lines, so a backlog did not look busy, and was announced batch by batch. It now waits for the gap while most lines have a queue.
- The sweep announced each run again as its pieces joined. That waits too.

What is left is that every archive hears of every write.

**Repair.** On uplinks of 1 Mbit/s, 130 MB took 160 to 177 s, which is three times what the lines allow. I expected duplicates, and found roll calls: 110 MB of the hand-over's gifts and of pages, ahead of every body.
One announcement that differs makes its whole part of the book travel, between each pair of archives. I guessed that stale announcements were the cause, and had each book remember what it has replaced. The next run took 160 s and had as many pages, so that was not the main cause. It stays, since it also ends an old announcement's going round.
That cost does not grow with the data: 370 MB on 3 Mbit/s took 1.8 times. There the last 30 s were the tail of the few archives that had most to fetch, from 14 objects to 147. Letting the longest gap go first was not tried, since it would keep live writes behind a refill.

**Stored bytes.** With no fault there are 6.2 for each byte on 20 archives, and 6.4 to 6.6 on 80, although hardly any object has a seventh copy. With a site cut off and two archives replaced there are 6.76 and 6.83.
