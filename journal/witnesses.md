# Witnesses: a gateway hears from every archive in turn

Status: replaced in part by [a check that grows old](a-check-grows-old.md), by which no session settles for fewer than three rosters

**The problem.** A gateway wanted the signed roster heads of three archives, and its own archive chose which. A thief
with an admin's key admitted three archives, with keys ground so that the gateway preferred them. They answered for
each other. After the laptop and all three had been removed, the gateway went on publishing to the thief, across
restarts, with honest archives in easy reach.

## The options

| | Bound | Cost of a sync |
|---|---|---|
| Salt the ranking with a secret of the gateway's | None: the thief admits a thousand archives, and is first by chance. And archives could no longer work out the standby | 0 |
| Prefer senior archives, or those of different admins | None if the founder's key is stolen, or a record is backdated | 0 |
| Dial one more archive, at random | Only likely, and as weak as the thief's share is large | a handshake, about 2.5 kB |
| Have every archive answer, every time | One sync | 30 answers, about 2.2 kB |
| **Name a sixth of the archives; dial those whose answer does not come** | Six syncs, for any set of archives | 6 answers, about 0.5 kB |

Only the last was built. The others' costs are arithmetic.

An archive keeps the slot that this gateway first gave it, so no later record can make it miss a turn. A turn ends only
when each witness was heard or dialled, `sync` waits for that, and the turn is kept on disk. So a gateway that runs only
to sync gets there too. Answers lost the nonce, the full key and the heads, which the gateway knows, and an archive's
welcome now counts as its own. Six of the new answers are about as long as three of the old.

Measured on packet links, an idle gateway that reconnects for each of 24 syncs spent 72.5 kB a day (`trickle.toml`),
where the first version had measured 66; after later savings, 63.7 (`storm.toml` without its history). A dark witness costs a few SYNs, and one that is alive and is not passed on a handshake.

## What went wrong

- The first build named the witnesses in a visit that went into a dead connection, and not again in the next session. So
  they were all dialled: 12 kB a sync, and 258 kB a day. No test noticed; the lab's figure did.
- Witnesses are asked through a session. Thousands of archives that never answer would keep a gateway from having one,
  if they came first. Beyond its first three choices a gateway now dials in random order.

## The second design: ask addresses, and not members

**The problem.** The first design asked the roster whom to dial, and a stolen founder writes the roster. On the past of the first
day it voided the honest archives, and admitted their keys as gateways, which needs no consent. A gateway then had no address for
them, and published to the thief for good. Witnesses were also dialled only from a session, and a round was only in memory, so a
home that hung up, or a `sync` that timed out, began the same round for ever. The search for thefts passed throughout: its machines
had no addresses.

| Option | Bound | Why not |
|---|---|---|
| Let a role need the machine's consent, in the roster's merge | 24 syncs | It leaves the old-address trick. And a stolen gateway could consent to be an archive, for good, so that its honest history was refused. |
| No answers passed on: each idle sync goes to the next address | As many syncs as archives | A busy gateway has no idle sync, and pays a handshake every time. |
| Every address once in 6 syncs | 6 | A removed archive that is left running costs 8 kB a day, and a thief's 9,000 cost 76 MB. |
| Every address once in 24 | 24 | The simplest, and about 290 B cheaper a sync. But the usual case would be four times slower. |
| Double the wait at every dial, answered or not | None | A hostile home, by passing nothing on for a year, buys a year. |
| One queue, with a fixed number a sync | Grows with the thief's archives | |
| **6 syncs if the answer was passed on, 24 if dialled, doubling if silent; the first 64 addresses never queue** | 25 | Chosen. |

Only the last was built, and the others' figures are arithmetic. The one extra sync is for a gateway that is stopped before it
has waited out its archive: the next one finds the witness overdue, and dials at once. The order in which a gateway learned of
addresses is the one order that a thief cannot choose its place in. A sync counts only once somebody has been heard, or a link
that is up for one hour a day would always meet the same turn. A call on a witness has no role, so it cannot become the session,
and no new record closes it.

That replaced the slots, the separate period for archives that are out, the waves of 16 dials, and the route's exceptions for
witnesses' connections.

| Packet links, 36 gateways, one run each | Before | After |
|---|---|---|
| 30 archives: the dearest empty sync; an idle day | 2,864 B; 63.7 kB | 2,811 B; 63.0 kB |
| 16 archives | 2,701 B; 58.4 kB | 2,627 B; 57.3 kB |
| 30 archives: p99 over floor; the newest objects' p99 | 1.043; 2.52 s | 1.043; 2.55 s |
| 16 archives, of which 4 destroyed, and 4 removed and left running | 5,199 B; 79 kB | 6,565 B; **103 kB** |

The lab multiplies one sync by 24, and in the last row that sync is among the first six after the removal, in which each removed
archive has its one dial of the day. Counted over 48 real syncs of such a mesh, in payload alone, a day cost 34 kB before and 35
after. A workload that once measured 164 kB with 16 archives was not to hand. With no answer passed on at all, 16 archives now
come to 57 + 16 × 2.1 = 91 kB.

### The search

`blindmesh-sim --eclipse` adds real engines to the search for thefts: a gateway, two honest archives and three of the thief's, with
disks, lines and addresses. The thief's archives hang up, fall silent or vanish. The gateway runs unattended, or is nudged, or runs
only to sync, and may be cut short or lose power. After the response it hears only what it dials for, and must have it in 25 syncs.
A history takes about 0.1 s.

It found five faults in the new design, which had passed both scripts:

| Found in | Fault | Cure |
|---|---|---|
| 1 of 300 | Two honest archives hung up on each other, since one saw the other as a gateway | A recast machine trades only records |
| 1 of 2,000 | A short `sync` ended before its turn was on the disk | A round ends when the disk has it |
| 1 of 2,000 | With only dead addresses before it, an archive was always dialled at its old one | Each was listed once for each address |
| 11 of 100,000 | That cure failed when the two dials were adjacent (nine of these were traced) | A slow dial goes on to the next address |
| 1 of 100,000 | The gateway's second connection made the witness close the first | Only a connection with a visit is superseded |

With those cured, **seeds 0 to 99,999 all passed**, with a million records by thieves. The gateway heard at its first sync in 38% of
them and within six in 69%, and 95 took all 25. That was three hours of one core.

| Put back | Histories of 1,000 that fail |
|---|---|
| An address goes with the archive's present description | 322 |
| Witnesses are dialled only from a session | 81 |
| An unfinished round is only in memory | 54 |

The gateway in this search uploads nothing, its thief admits at most 100 dead addresses, and the `sync` command's rule for
giving up is imitated. That rule had a hole too, found by reading: a thief could end each `sync` early by putting the gateway out.

### A disk that refuses even an empty file

With no inodes left, a card still takes a removal, since the reserve is an existing file. On a read-only card the program does not
start. What remains is a card that fails under a running gateway and recovers at the reboot. It is then the same, byte for byte, as
one that never heard. The only cure would be a mark written beforehand, with every start after a power cut publishing nothing until
all archives had been asked. That would make the first upload wait, and was not built. The schedule's write fails too, so the
witness that told the gateway is still due.

## The rules, as they were built

A publisher syncs the roster first, and stores it durably, in room set aside so that a full disk takes it too.
Until a removal is durable it publishes and exports nothing. In each session it wants the heads of three
archives; once it has had them since its start, it settles for fewer after every archive has been tried.

A gateway also **asks every address that an archive was ever admitted with**, whatever the roster now says of it, on a schedule
that it keeps on its own disk. Those that are due at a sync are its **witnesses**. It dials those whose signed answer its archive
does not pass on. An address is due again after 6 syncs for each thirty addresses, up to 24; after 24 if it had to be dialled; and after twice its last wait, up to 24, if it did
not answer. Those that a restatement has left out share four turns a sync, unless they are among the first 64 that the gateway learned of. So neither a thief's records nor its
archives can keep a removal from a gateway for more than 25 syncs.

**A gateway in doubt stops.** A removal with a long past is sent ahead of it, with the records that made its author an admin. A gateway that has been shown
one by anybody who was ever an admin publishes nothing until that past has come, or a restatement has left that author out. So junk can stop it, and cannot mislead it.
A laptop is shown removals in the same way.

**A removal and a restatement always arrive.** Records flow as the link drains, and a call on a witness lasts for as long as they flow to a gateway that
is stopped. A restatement's long past is **pulled**, children first, so that each record is proved by its hash and is kept at once, whoever sent it and however full the roster is.

## The 164 kB

That workload was never kept, so we played ten meshes of 16 archives on packet links, with `294150e` and with `b6b90a5`. None gave 164 with either.

| kB a day, by the lab | `294150e` | `b6b90a5` |
|---|---|---|
| 3% of the radio's packets lost | 60 | 53 |
| And four archives destroyed | 64 | 61 |
| Eleven destroyed | 76 | 68 |
| Twelve that only dial | 53 | 49 |
| A radio of 24 kbit/s that loses 5% | 84 | 69 |
| One of 10 kbit/s and 4 s that loses 2% | 90 | 79 |
| **Eight at a round trip of 1.4 s** | 63 | 74, and 5.5 kB for the dearest sync |
| **Six removed, and left running** | 80 | **119** |

Only a dial costs enough to explain it: 164 kB is two handshakes at each sync. The table shows two ways to come by those.

- **A far witness was given up.** An archive waited for witnesses by how long its *nearest* peers had taken, so the gateway dialled the far ones. It now
  waits by each witness's own round trip. The simulator's `idle` counts a day's dials.
- **A removed archive has to be dialled,** once a day, since the removal may be a thief's. The lab measures one of the six syncs in which all those dials fall,
  and multiplies it by 24. By arithmetic the real day of the last row is 54 + 6 × 2.1 = 67 kB. We could have put the dials off until the lab had
  stopped looking, but that would save nothing, and a gateway would hear of a theft later.
