# What archives say to each other

Status: current

## The problem

Thirty archives at 11 writes a second each moved 13 GB a day, of which 2 GB were the objects. Every archive
told every other of each copy that it made, so an archive's bytes grew with writes times archives. Its
heartbeats grew with archives. The targets were 4 GB a day at that load, and 0.2 GB idle, at any size.

## What was chosen

**An announcement already says that a write exists, and who has it.** So a pledge in it counts as its
archive's claim, and an archive that makes a further copy says nothing of it at once. Its next heartbeat
confirms all such copies together. The rules are [below](#the-rules-as-they-were-built).

**Beyond thirty archives, heartbeats are rarer,** up to 40 s apart. Somebody is still asking each archive
every few seconds, and whoever finds it silent tells the rest. They then ask for themselves, so nobody is
called dark on another's word alone.

## What lost

| Option | Why not |
|---|---|
| Send lists once a day, and let the census ask afresh | Every alarm would start with a round of questions, just when archives are failing. |
| A fixed few watchers for each archive | Watchers that lie, or that fail with it, hide its darkness. Taking turns costs the same. |
| Believe announcements without checking their signatures | One liar could then claim copies for everybody. |
| Hold every announcement for up to 8 s | A lone row must be announced within a second. Now only a gateway that writes more often than every 2.5 s has its announcements gathered, and never the last of a drain, or one that `put --wait` waits for. |

## Measurements

`python3 -m testing.drivers.chatter`, with real processes on a busy machine, and builds without link-time
optimisation. Each figure is one run, of 80 s or less, scaled to an archive's megabytes a day, both ways.

| 30 archives, 20 gateways, 11 writes a second | Before | After |
|---|---|---|
| Changes to have-lists, and marks | 5,109 | 101 |
| Packets' headers | 3,182 | 389 |
| Objects | 1,973 | 1,835 |
| Announcements | 1,052 | 249 |
| Capsules | 917 | 230 |
| Batches | 508 | 473 |
| **In all** | **13,152** | **3,478** |
| Idle | 198 | 140 to 145 |
| Processor time | 4.3% | 1.2% |

Shorter runs gave 3,502 to 4,008. All of them flatter a little: 7 to 17% of the objects were still to be
fetched when they ended. With 140 archives the figure was 3,325, and 230 idle, before pings were made to
travel with heartbeats.

With 120 archives that keep six copies it was **1,139,** against a target of 2,000. Idle it was 214, which
**misses** 200. Of that, 176 were packets' headers.

**Another miss:** the same writes from 220 gateways cost each of 30 archives 7,100, down from 14,848. Rows that are 20 s apart cannot
be gathered. Of that, 1,978 were capsules, which a connection carries once for each gateway.

In `churn`, a copy's processor time fell from about 3.5 ms to 2.6, and an archive's memory from 83 MiB to 70.
The later build had other changes too, so not all of that is owed to this one.

## The rules, as they were built

Every archive and laptop keeps a copy of every archive's have-list. What keeps those copies current is state, and not a log: a later change replaces an
earlier one, and changes take an eighth of a line at most. Of dark archives, an archive tells only what no live one claims, and only once.
If that is much, it tells a megabit a second of it, since most likely it is the one that has been cut off.

Up to five archives tell each other of every change at once. With more, a change takes one of four ways.

- **A new copy is *young* until it is [announced](../docs/DESIGN.md#quorums).** Other archives hear of it from the announcement, and count its three pledges as three claims. So they never see a healthy write with only one.
  A pledge stops counting with the first heartbeat that should have confirmed it. Laptops get no announcements, so holders tell them of young copies at once.
  A copy stays young for 2 s at most, or for 10 s if its producer has just been announced. Its youth ends at once when a connection to any archive closes, or when its publisher has waited in vain for the announcement.
- **What bears on three copies goes to everyone at once:** a loss, a fork, and a copy of something that fewer than three other archives claim.
- **Any other copy waits for the next heartbeat.** It then takes six bytes, a **mark**, since the follower has seen the same runs on other archives. The producer's keepers are told at once. So is everyone while an archive of a mesh
  without shares has a queue, and as far as 50 bytes a second allow.
- **A node that needs to know asks.** `sync` and `remove` ask for everything. An archive asks all the others about one producer when that comes to it after a failover.

A node sends about four pings a second, however many archives there are. So it asks each of thirty every 8 s, each of 120 every 32 s, and none more seldom than every 40 s. A heartbeat
lasts 12 s longer than that. Nodes ask at different times, so one of them soon misses a dark archive, and says so. Once two have, the others ask it at once.
Since every node goes by its own question, a liar can neither make an archive dark nor keep one live.

A new follower gets a long have-list whole from two archives, and from the others only the parts that differ. It gets the gateways' reports in the same way.

## Wrong guesses

- **That announcements had slowed `churn`.** A profile gave them 6% of the time, and have-lists 2%. The census
  and the fetcher had a fifth each. The first version of this change left the time as it was.
- **That a claim could wait while its pledges went ahead.** An object with one claim looks scarce, so every
  archive fetched it at once, and said so.
- **That a copy can always wait for its announcement.** When two of a write's three holders were killed, the third
  kept quiet for ten seconds, and `put --wait` gave up after eight. Now it speaks as soon as a connection to an
  archive closes, or the publisher has waited in vain.
- **That what is said on meeting does not matter.** Each archive sent the whole list of those it could not
  reach whenever it met one more. With 300 starting together, that was 360 MB at one archive. Only changes
  go now.
