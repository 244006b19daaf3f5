# Lives: prove the order, and let eras only guess

Status: replaced in part by [two disks in one era](two-disks-in-one-era.md), for a file that two disks of one era went on with

**The problem.** Eras chose the version that is read, and also decided whether to warn. The reader took a lower position in one era for an
earlier write, unless two published batches showed a fork. But an era's name is on the disk, so every copy of the disk has it, and whatever
hid a batch hid the warning: a jump, rot, a gathering, a courier. Twenty of 100,000 [histories](histories.md) ended that way, and each mend
had only added another way to notice a fork.

**The choice.** A read is silent only with evidence of order. The identity that this needs was there already: a chain is only ever in one
process's memory, and every batch names its capsule and its first link. The rule is [below](#the-rules-as-they-were-built).

Every step of a proof is a true statement about time. Two links of one chain were used by one process, in that order. A dot in a capsule
was known before the capsule existed. Such a statement stays true when it is copied or restored, and losing one only removes steps. Eras,
positions, shifts, jumps and clocks are in no step, so a bug in any of them costs a wrong guess, with a warning.

| Other designs, argued and not built | |
|---|---|
| An era for each start that publishes | How far it reaches must be durable before each signature, and each start voids the plan of a jump. |
| A warning at every hole | It fires whenever the newest go first. |
| Version vectors, interval tree clocks | Each needs a writer's id to be given out once. On a disk, it is copied. |
| Ranking when an object is saved | A wiped disk's offline writes would lose. So the proof is made at saving, and the guess at publishing. |
| Saving every file again on hearing of another disk | An old card's stale files would become the latest, in silence. |

| Seeds 0 to 19,999 | Eras alone | Lives, hearing only the frontier | Hearing every run |
|---|--:|--:|--:|
| An older version in silence | 83 | 0 | 0 |
| A warning on one disk | 36 | 0 | 0 |
| Reads that warn | 22% | 19% | 14% |
| Histories in which a fresh `put` still warns | 1,870 | 1,677 | 0 |

## What attacking it found

- **A warning could stay for ever,** as the table's last row shows: a disk heard only of the greatest batch. Now a visit carries a digest of the
  other runs that it has been shown. A list of them would spare showing them all again when one changes, but it needs pruning, and at its
  bound it shows the same runs at every visit. An unsigned dot would be far smaller than a batch, but then a lying archive could forge a proof.
- **A courier carried no frontier,** so a wiped gateway with no radio lost with even odds, for good. The first release takes an unknown entry
  for damage, so a frontier travels as a proof with no receipts, and the time as a last field of the letter.
- **An archive's wait for a frontier began at the visit,** and had run out by the time that it had a quorum.
- **An archive may lack the last disk's batches.** A twice-wiped gateway then took the second disk's era number, and a random tag decided. Now a new era's number
  is at least the archive's time. That is the only clock in the order, and it touches only the guess.
- **Two copies of a running process share a life.** The reader now looks for one link given to two objects. The first attempt looked for one
  *position* given to two, which sees more. It gave lasting false warnings in 8 of 3,000 histories: an image can send the held rows that its original
  gathered. Telling the two sides apart would take an id in each dot and each batch's predecessor in the catalog, so from the split on nothing is proved.
- **A shift could bring an old write back.** An image that is taken with an object unsent, on a disk that shifts at each boot, sends it at a new position each
  time. No rule at the gateway can prevent that, since a disk cannot know that it was imaged. But the object keeps its link, so the reader now takes the two for twins.
- **An image from before an upgrade brings the first release back,** whose batches rank below all others. They could be given lives, each after the batch that it names as its
  predecessor. That is a second kind of proof, for one release. Its clock is used instead, and only to add a warning.
- **The catalog's columns for lives had no checksum,** so a flipped bit could have hidden a conflict. And the trail had one copy, whose loss left a warning for good.
- **A `put` while rows were held could not name what had been heard.** It now lets them go first, as it would have a moment later.
- **Gathering could cut the chain.** A life whose rows are all gathered publishes nothing. After 64 such starts with no link, the trail had forgotten the
  last `put`, and nothing led back to it: one disk warned for ever. The trail now keeps the life of the last object that is not held.
- **No life joins two machines,** so a replaced gateway's late write, once vouched for, lost in silence. To warn of all that was vouched for after the replacement
  came would never end, and the handbook advises just that order. So the roster proves what was trusted before, and for the rest the clocks can add a warning.
  A laptop's unsent write is compared by its clock too.
- **Those clocks gave wrong answers both ways,** as [the test of every feature](../testing/together/README.md) found, and they are gone. A record that holds a batch's hash is
  later than that batch, so `admit --replaces` first signs one that names all it has listed, trusted or not. What is vouched for later warns, until the replacement has
  heard of that record and named it in a capsule. The capsule's roster heads would have shown the same with no dot, but held rows that are gathered would then
  have passed for later than they are. A laptop's unsent write is now proved by its capsule's dots, like any other.
- **The alert about a clone could have no cause.** One disk that comes back after another is just what an image looks like, so it now takes both to have come back.
  And an image brought back an alert that had been written off. A write-off leaves no trace off the disk, so the alert is no longer saved. Alerting only when one running
  process is overtaken would be a proof, but it would never notice gateways that are switched off between their syncs.
- **An archive counted a shifted object twice.** No rule at the gateway can prevent a second position, so archives index the batches of such eras by life and link.
- **The guess could overrule the proof.** A clone sent a shared backlog in a greater era, and an older write of one life was read, with a warning.
  A version that is proved later now wins, whatever its rank.
- **A life is only 64 bits.** Widening it would cost every capsule 8 bytes a dot. Instead, a life that two capsules share proves nothing.

## What it costs on the radio

Bytes of TLS that a gateway sent, over loopback, before and after. What it receives is the same, but for 7 bytes in a visit that may begin an era, and one
batch without its bodies for each run that it is shown.

| | First disk | After a wipe |
|---|--:|--:|
| An empty sync on an open connection | 129, 134 | 129, 138 |
| A `put --wait` of 50 bytes: one batch, and a visit | 579, 591 | 598, 616 |
| The first after a start, with its capsule | 3,129, 3,151 | 3,143, 3,171 |

By the layout, a batch grows by 3 bytes, or 4 from the middle of 2028, because an era's number is a time; after a wipe it loses a position, of 7. A capsule grows by 1 byte, and 9 or 10 for each dot. It has one dot on a
gateway that keeps up, and one more for each start with no link, up to 64: a quarter of a capsule. A bound of 256 would double the cost of a gateway that is started for each save.
Hearing of another disk costs one more capsule. An empty sync every quarter of an hour costs under 1 kB more a day.

The reader folds lives that simply follow each other into one line. With 18,250 lives on ten cards, a prototype's first read of a producer took
20 ms, and a name with 73,000 versions then took 0.09 ms.

## What went, and what stayed

One number, the position, is an object's identity in the log and its rank. It is no longer evidence of anything, so each mechanism around it was asked whether it still pays.

| | | Why |
|---|---|---|
| Noticing forks, in the reader | Gone | The lack of a proof covers every fork, seen or not. So did the rule that excused a prefix, and its exception for empty files. |
| An era's parent, where it was heard, and whether it is shared | Gone | Only that reader used them. |
| Weighing a frontier against the outbox | Gone | The trail answers from memory, so signing no longer waits for the disk. |
| An era for each stretch of the outbox | Gone | It kept an old backlog below the objects that had overtaken it, and made batches end where eras did. Lives prove that order, so a disk has one era. |

Seven mechanisms are left. Each was [taken out](../experiments/positions/README.md), one at a time, and each is missed. With none taken out, all of these checks pass.

| Taken out | What broke | Why |
|---|---|---|
| Forks: archives refuse a second batch at a position | 28 of 100 seeds of the simulator. In 27 a gateway never drained. | A copied disk cannot be kept from signing, and a cover signs the same positions again. |
| Twins: an object counts once for each batch | 7 of 100 seeds, with wrong counts. | The same. |
| The frontier: a disk is shown no batch | Of 2,000 histories 712 failed: 486 warned for ever, and 226 read an older version at the end. | It is how a disk hears of another. |
| Eras: a disk keeps its first, dated by an archive | No rule, but 5,067 of 99,995 reads gave an older version, with a warning, where 2,282 did. | Lives say nothing of what a restored disk saved offline, and that write should win. |
| Adoption: nothing is asked after a start | No seed of 100. A gateway that restarts sends again what archives have already, which one test catches. | It saves only radio bytes: a window of batches after a crash, and the whole backlog of a restored image. The bytes were not measured. |
| Planned ids: a jump names no predecessor | Nine tests. One jump left two runs, and eight outages left five, where there was one. | Runs never join afterwards, and a have-list takes 65,536. With a jump a day, 420 gateways would fill it in five months. |
| Shifts | A gateway that boots from one image stopped being replicated, within the test's 40 boots. | Archives take 32 forks at one position. |

Shifts pay least. They serve only a gateway whose folder is put back at every boot, and with their tests they take some 400 lines in five crates, and cause one of the
[known limits](../docs/KNOWN-LIMITS.md#which-version-is-the-latest). They stay because such a gateway would otherwise lose all that it saves after about 32 boots.
If it is ever decided that those are not served, nothing else rests on shifts.

Naming an object by its life and link, and giving a batch its height when it is signed, would do away with shifts and plans together. It was not built. An archive
counts twins by comparing batches that overlap, and would need an index by life instead; and [positions given at publishing](positions.md) lost for that reason.

## The rules, as they were built

**A read is silent only with proof that it gives the last write.** Nothing on a disk can name one writer, since a disk can be
copied. A capsule's chain can: it is only ever in one process's memory, and its links count that process's saves. That is a
**life**. Each capsule names, as **dots**, what its process knew to have been saved: the earlier lives of its disk, and the batches
of other disks that it has been shown. Each dot is a true statement about the past, and stays true when it is copied. A version is
proved earlier than another if dots lead back to it. Any other is a **conflict**: the read is refused, and names it, and it can be read whole.
So whatever is lost or hidden can add a warning, and cannot remove one. A life ends when the clock is set, since that is all that a
process sees of being put back from a snapshot.

**Which version is given is a guess,** made apart from the proof. One disk's ordinals order its objects. The rest is settled when a
batch is signed: an archive, or a courier's file, shows the producer's greatest batch, its **frontier**. If that is another disk's, what is
unsigned goes into a new and greater **era**. Its number is at least the archive's time, so that of two disks that never heard of each
other the later usually wins. The latest version of a name is the greatest by station, era and ordinal, unless another is proved to be later.
The greatest is then still a conflict if its era is the later, since a copy of a running process could have saved it. A wrong clock can cost a wrong
guess, with a warning, and nothing more.

A disk is also shown the last batch of every other run of its key, once, so the next write of a name ends its conflict. So it is with each object that one of its disks has signed that it lost, since a version is later than that only if lives prove it. Two disks that
take turns raise an alert, and hear nothing until it is written off. No life joins a gateway to its replacement, but the roster does:
the admission comes after a record that names the old gateway's batches, and the replacement's capsules name any later record that vouches for more. [KNOWN-LIMITS.md](../docs/KNOWN-LIMITS.md#which-version-is-the-latest)
lists the cases in which the order cannot be known.

## A file that is begun again

A replacement's logger begins today's file again, and a read gives the afternoon's rows and says nothing of the morning's. That is the last write, with proof, so the
design's promise holds. But WATCHING.md promised more for a wiped card: a warning whenever the old card had rows that the new one lacks. That holds only for an image,
which goes on with the same `file`. A wiped card draws a new one, and its warning ends with the first row after a sync.

| | Good | Bad |
|---|---|---|
| Warn unless the new file begins with the old one | The morning's rows are pointed to | Nothing ends it, so S3 refuses a one-file logger's data for good. Digests are keyed by gateway, so a logger that is only moved to a new gateway has each of its files fetched twice to be compared, even for a listing. Those over 16 MiB warn falsely. |
| Warn only while the new file is the shorter | The catalog alone can tell | It ends by itself within hours, before most people read, and never for a file that stays shorter |
| **A new version, as when a logger deletes a file and makes it again** | One rule, and no warning that cannot be ended | The reader must be told, or look at `ls --versions` |

None of this was measured. The first has [since been built](bugs/W03-rows-that-drop-out.md), with `retract` to end the warning.
