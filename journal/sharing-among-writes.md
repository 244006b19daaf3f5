# Sharing work among writes

Status: current

## The problem

A confirmed write cost three archives 9 signatures, 13 checks and 24 messages. Among 60 it cost 256 checks, 760 messages and 55 ms. Every archive checked each announcement's four
signatures, and three archives each called the roll twice. Load spread none of that, since each archive had too few writes of its own to gather.

The aims were 10,000 writes for each second of an archive's core, 1 ms on the gateway, 8 ms in all among 60 archives, and 2 GB a day of control traffic among 120, at 167 writes a second with a fifth dark.
**The work below meets none of them.** It gives 1.7 times the writes among three archives, and a quarter of the cost among 60.

## The sums for two designs

| | Groups of twelve | One majority |
|---|---|---|
| The rule | Eleven receipts of a station's twelve confirm a write. A read hears three of them, and a majority too. | As it was. |
| Writes that fall back on a majority, with 2, 12, 24 and 40 of 120 dark | 0.9%, 34%, **74%** and 95% | |
| Processor among 60, all up | 7.9 ms, measured with [an unsafe prototype](../experiments/groups/prototype.patch) on a machine with ten cores | Each check of an announcement at every archive is 60 × 4 × 40 µs = 9.6 ms. So nearly all must go, and the calls must be shared. |
| Announcements that an archive receives in a day, at 167 a second of 575 bytes | 0.8 GB with all up, and **6.4 GB** with a fifth dark | **8.3 GB,** or 1.2 GB if each took 85 bytes |

Groups lose their gain just when the aim asks for it, and they need the other design underneath. So we built the majority.

An announcement of 85 bytes has no room for the gateway's signature, or for the pledges. Three archives could sign a list of such entries. But then three archives could stop a station's reads with no gateway's help,
which weakens the threat model. And an archive's own six copies in 120 cost it about another gigabyte of receipts, pledges and have-lists, by our estimate. **That was not built, so a write that nobody waits for costs the bytes that it did.**

## Why receipts alone do not confirm

[The model](one-round.md) has a safe rule for that. But it needs each certain read to count what archives hold and have not announced, and so does each catch-up, hand-over, removal and check for losses. All of those go by the book today.
We looked for a way to put that in one place, and found three.

| | Why not |
|---|---|
| An archive has its receipts announced before it answers a call | With one of three archives dark, two pledges are all that there are. So reads would not be certain, or two archives could announce. |
| One archive's word goes into the book | A liar could then stop a station's reads, with a batch that it never hands over. |
| An answer counts once its archive has handed over what it claims | An archive that is catching up would need bodies, and room for them. That is the design which [announcements](announcements.md) replaced, and it had bred 64 bugs. |

So the book stays the only truth, and the radio gets its one round trip in another way.

## What was built

1. **One round between archives.** The second round guarded against one race: an archive stores a write, forgets it, and catches up from others that have yet to store it. One of those has then been *consulted.*
   Each archive counts that, and gives the count with its start number. If a whole quorum gives what it had given before the call began, one round is enough. The checkers are archives, so they nearly always know the last count.
   Unlike the model's first rule, this needs no order among start numbers, and no digest of them.
2. **One round trip on the radio.** A gateway that waits for one small batch asks about it at once, and its archive keeps the question until the third receipt.
3. **A rush.** An archive that signs over 250 statements a second for long enough keeps its commits 4 ms apart, and signs [bundles](bundles.md).
4. **Clerks.** Once a mesh of more than five checks over 20 writes a second, every archive asks the same three to check. Those carry the announcements in their calls, so all waiting writes share each message and each fsync.
5. **The tray.** The other archives store those announcements unchecked. They check the last of each chain after two seconds, or before they say anything of its producer. Hashes link the rest to that one.
6. **Fewer visits.** A gateway that waits for over two writes a second follows them with one visit a second, and not one each.

The new state is two paces, the counts and the tray. The signing pace cannot tell when clerks are needed, since among 60 archives each signs little. The tray cannot be part of the book, where a forgery would replace the real thing.

## What they gain together

Release builds took turns, three times each, on a quiet AMD EPYC with 32 cores. Each had 64 waiting writers, and NATS was not played. The rows of three archives are from `testing/drivers/cores`.
The rest are from the `wide.py` in [the switches' patch](../experiments/sharing/switches.patch), of which `testing/drivers/wide.py` is the tidy form.

| | `412e7ab7` | `5197786e` | Target |
|---|---|---|---|
| 3 archives: writes for each second of one's processor | 1,240, 1,249, 1,646 | **2,138, 2,148, 2,614** | 10,000 |
| The slowest 1% of waits, in ms | 97, 103, 71 | 65, 64, 53 | |
| 60 archives: processor for a write, in ms, all together | 70.8, 64.5, 55.1 | **17.5, 16.5, 13.9** | 8 |
| kB for a write | 246, 223, 198 | 113, 113, 115 | |
| Writes a second | 270, 312, 354 | 657, 676, 823 | |
| The slowest 1% of waits, in ms | 387, 323, 230 | 198, 171, 174 | |
| A gateway's processor for a write, in ms | 4.7, 4.4, 3.8 | 3.7, 3.5, 3.0 | 1 |

## What each change gains

These are single runs of one build without LTO, with [switches](../experiments/sharing/switches.patch), from the `wide.py` in that patch. The machine had a load of 75 to 90 on about 15 cores.
**The counts repeat, and the times are only hints.** Each figure is for one write, and all archives together. Each row adds to the one above.

| 3 archives, 48 waiting writers | Processor, ms | Signatures | Checks | fsyncs | Messages | kB |
|---|--:|--:|--:|--:|--:|--:|
| Every change off | 3.8 | 9 | 13 | 2.3 | 24.2 | 7.3 |
| One round | 3.6 | 9 | 13 | 1.9 | 22.4 | 6.9 |
| Asking ahead | 3.3 | 9 | 13 | 2.0 | 22.0 | 6.7 |
| Commits 4 ms apart | 3.2 | 9 | 13 | 1.9 | 21.8 | 6.6 |
| **Bundles** | **2.1** | **1.8** | **5.5** | 1.7 | 21.9 | 8.3 |

| 30 archives, six copies, 32 waiting writers | Processor, ms | Signatures | Checks | fsyncs | Messages | kB |
|---|--:|--:|--:|--:|--:|--:|
| Every change off | 73 | 14 | 134 | 23 | 528 | 202 |
| One round, and asking ahead | 47 | 14 | 134 | 19 | 355 | 160 |
| **Clerks,** and bundles | 22 | 6.7 | 124 | 14 | 73 | 69 |
| The tray | 19 | 6.8 | **39** | 14 | 68 | 66 |

The rush was forced on in the rows that need it. No writer was fast enough for fewer visits to show. The tray gains more as each gateway writes faster, and nothing for a row a minute.
Bundles without the gap between commits made as few signatures, since a starved archive gathers anyway. A gap of 8 ms, with one call at a time, gained nothing.

**On the radio,** a quiet mesh sends the frames that it did. In a rush, the paths add up to 320 bytes to a batch's receipts, and 480 to a confirmation. Those two are computed.

**The gateway** spent 3.5 to 4.2 ms in all these runs. Its profile is flat: signatures 11%, ticks 14%, two calls of `status` 6%, and saving what is owed 4%. No change that we saw would give it 1 ms.
The archive's is flat too, once signatures are shared. The gateway's own signature is then 9% of it, the sockets 8%, fsync 5% and the store 4%.

## Wrong guesses

- **That an archive should check for itself when the clerks take a second.** Among 60 archives on a starved machine they all did, which brought back every call: 65 ms a write, and a median wait of 1.6 s.
  Clerks that are all slow are overloaded. So the next in rank is asked only when one has answered and another has not, and an archive's own check waits four seconds.
- **That a rush could begin at 1,000 statements a second.** An archive with a slow core was saturated at 800, and so never got there.
- **That a question which went ahead could serve whichever wait came next.** A `sync` just after a split had healed then got the no that was meant for the one before it. The question now belongs to the wait that caused it.
- **That the last call could serve as a first round, by start numbers alone.** In the race, nobody restarts before it has answered. Only the count of consultations shows it.

## How it is checked

`quorum_model.py` has the rule of one round. With 600 schedules in each setting, no certain read missed a write. Without the count of consultations seed 37 does, and seed 30 if the counts may be learnt during the call.
`blindmesh-sim --rush` plays the usual faults with every archive in a rush, and the race itself with a liar. Its plants are `always-calm`, which is the prototype's rule, `never-consulted`, `speak-past-the-tray` and `tray-in-memory`.

## What is left

- Each of three clerks sends every announcement whole to every archive, which is three quarters of the bytes. Two of them could send only hashes.
- Short announcements, for the 2 GB.
- Receipts as MACs, and a short path in the store for a batch that only extends its log.
