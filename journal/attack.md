# Attacking it

Status: a record of runs

Someone who had written none of it read the documents and the protocol, and then played a stranger, a stolen
gateway, a hostile archive and a stolen laptop. [The threat model](../docs/THREAT_MODEL.md) lists what is still open.

## How

| Way | For | Why |
|---|---|---|
| Real engines on perfect links (`testing/attack`) | Lies | A thief needs to say exactly one thing at exactly one moment. The simulator's liar only rewrites honest frames, at random. |
| Real processes (`crates/cli/tests/attack`) | Memory | Three of the leaks were in buffers that no engine sees. |
| libFuzzer (`testing/fuzz/run.sh`) | Panics | It needs only stable Rust, with coverage switched on for our own crates and their parsers. |

## What was found, and fixed

| Who | Could | Now |
|---|---|---|
| A gateway | Fill the table of relayed challenges, so that no gateway that had just started could publish | Each machine has a share |
| A gateway | Get honest archives discounted: they were blamed for serving what we ourselves had declined | A batch that we decline is not held against its sender |
| A gateway | Take another's relay, and so its receipts, by asking for them | A producer's relay yields to nobody |
| A gateway | Pass a flood of `Attest` on to two partners | A repeated one joins the open relay |
| A gateway | Make runs without bound, by naming a tip from another position | A batch must really join a run |
| A gateway or an archive | Stall every census with 2,048 holes: four engines had not played 45 s after three minutes | One pass over the holes: 18 s |
| An archive | Hide a removal for longer, behind a harmless record that it owed first | Every withheld head is remembered |
| An archive | Lift a removed producer's cap alone, by repeating a run or by hearsay about dark archives | Only first-hand claims count, once each |
| An archive | Keep a large object from another by sitting on its spool (from reading) | The second sender gets a spool of its own |
| Any member | Hold the engine for thousands of requests from one read (from reading) | 64 frames a turn |
| A stranger | Have 4 MiB of its own signatures checked at a time (from reading) | An admin's signature is checked first |
| A stranger | Take an archive to 284 MiB with unfinished handshakes | A handshake is at most 8 KiB |
| A local user | Take a gateway to 108 MiB, with unfinished S3 headers and a claimed length on the socket | Small buffers, and memory only as bytes arrive |
| A stolen admin | Leave archives claiming nothing after the restatement, until they were restarted | An archive keeps its own list while it is out |
| Bad luck | Lose a laptop between a generation's record and its envelopes | Envelopes go first, and wait for the record |
| A disk | Overflow a position or an offset in an outbox record with a good checksum | Both are taken for damage |
| A disk | Abort a node with an empty key in the scrub's saved place | The table is started afresh |

Replayed receipts and heartbeats, claims to everything, and a removed gateway's batches brought by a member all
failed at the first try. No way was found to forge "replicated" or "authentic".

## The second round: real processes

The first round played the hostile archive and the stolen admin only against engines in memory, and never attacked an
analyst. Another reviewer stopped a real archive, took its key, listened at its address, and let the gateway, the
analyst and the other archives come. The figures are peak memory, from single runs of the test build.

| Who | Could | Now |
|---|---|---|
| An archive | Take an analyst or an archive to 765 MiB, with have-lists and hearsay for 48 absent archives | Four lists' worth a connection, and 16 runs of hearsay a producer: 91 MiB on an archive |
| An archive | Take a gateway to 50 MiB with one frame of empty strings | Lists that swell are bounded as they are decoded: 23 MiB |
| An archive | Ask a gateway for its records for ever, and never read (from reading) | Once a connection |
| An archive | **Stop all repair of a producer,** by claiming a made-up run and answering only pings | Reliable archives' claims go first, and silence counts towards the verdict |
| An archive | Keep `sync` from ending, by claiming batches of its own | Claims for a machine that cannot write are ignored |
| An archive | Write to a laptop's disk without end | A node that keeps no bodies takes none |
| An archive | Have an honest one pass a whole list on to every follower, by going dark (from reading) | 16 runs a producer |
| A producer | Keep every analyst's `sync` from ending, with forks that cannot converge | Nobody waits for a producer whose forks were declined |
| A producer | Make storing each fork read 2,048 others, and a census build four million ranges | 32 side by side, and claims are merged first |
| A member | Get a partner shunned, with a batch that it had to decline | `Decline` says whether the batch is to blame |
| An analyst | Fill disks with rewraps of capsules that never were | Only with the capsule here, and pulled again after it |
| An analyst | Pile up notes in one slot, in falling order of id; or sign an envelope for every gateway | The first and the lowest are kept; only for analysts |
| An admin | Take an archive to 349 MiB, and an analyst to 371, with retractions | One sorted list, made when a reader asks: 132 and 129 |
| Strangers | Hold 4 MiB of records each, 64 in all (from reading) | 8 MiB in all |

Repeated, forged and replayed receipts and heartbeats failed at the first try, again. An archive that withholds
records was already played on real processes, in `crates/cli/tests/revocation`.

### One budget for uploads

An archive took about 105 KiB for each gateway in mid-upload, and beyond about 2,200 it hung up on the rest.

| Option | |
|---|---|
| Smaller buffers, or ones that grow | Moves the limit, and is no bound. Not built. |
| Spill parcels to disk | TLS and the frame in hand still grow with the crowd. Not built. |
| Have the engine pause a connection | It sees an offer only after up to 256 KiB have been read. Not built. |
| **Do not read the socket** (`node/net/intake.rs`) | Bytes wait in TCP, and none is sent twice. A greeting still passes, and those who queue hear `Progress`. |

A test with 5,000 and then 11,000 hand-made uploads passed at once, at 214 and 221 MiB. It misled us: real gateways
(`examples/crowd.rs`) begin all together, with a few bytes each, so every one got in before the budget noticed. An
upload is now charged from its first record. And the heap's holes are not in the sum. With 1,800 real gateways at
40 kB/s on one archive, all three runs side by side on a machine whose load was over 150:

| Budget, MiB | Archive's peak, MiB | Slowest gateway | Bytes sent over payload |
|---|---|---|---|
| 176 | 274 | 48 s | 1.021 |
| **128** | **224** | 52 s | 1.018 |
| 96 | 191 | 45 s | 1.018 |

With 1,200 and a budget of 64 the peak was 157 MiB; 128 with one heap for all threads, and 108 with every parcel
mapped on its own. Neither was taken, since their cost in speed was not measured.

## Fuzzing

Overflow checks were on. [The table of targets](../testing/fuzz/README.md) says which decoders each one reaches. On commit
`7935704` nothing failed:

| Targets | Inputs | Faults found before, and fixed |
|---|--:|---|
| Network: `frames`, `batch`, `keys`, `object`, `range`, `record`, `deeds`, `dial` | 10 million each | None |
| `ticket`, `request`, `phrase`, `courier` | 10 million each | None |
| Local users: `socket`, `http`, `config` | 10 million each | None. From reading: a command set aside the 64 MiB that a reply could claim |
| Disk: `log`, `folder`, `store`, `table`, `catalog`, `stubs`, `identity` | 10 million each | None |
| `outbox` | 10 million | 6: a size and a link that panicked when signed; four overflows |
| `index` | 10 million | 6: an erasure that asked for 16 TiB; an empty run that broke the list; four overflows |
| `watch` | 10 million | 2 overflows |
| `state` | 10 million | 1: an empty key in the scrub's place |
| `engines`: five engines and up to 48 hostile moves; not a decoder | 41,950 | None |

Every fault needs a good checksum over impossible contents, so rot alone would hardly bring one about. Such
contents now count as damage.

`store` and `state` once managed only 1,582,224 and 340,029 inputs, since each started SQLite three times. They now
reuse one table, and `state` starts an engine only for a file that decodes, and for a few that do not. Private
decoders are reached through hidden modules. A cargo feature would have hidden them better, but a change that
broke one would then pass its own crate's checks. The linker leaves them out of the program.

Two things looked like a clean result and were not. Over a million inputs found nothing in the index, as a CBOR
number must change its length to become large; putting each extreme in place of each number found all six faults in
one short run, and is now a test. And libFuzzer's `-malloc_limit_mb` does nothing without a sanitizer, so the driver
caps its own allocator.

## The exact bounds on what gets through

- **A producer that forks on purpose** is held to 2,048 runs on each archive, and 32 at any one position. Its forks
  beyond that never converge, and keep the alarm raised. Until it is removed they keep the digests apart, and an archive that
  is refilling may take them first, and decline its honest history. Afterwards, what is trusted is always taken, and digests compare only that. Other producers are
  replicated, fetched and read as ever, but every change to those runs sends all of them (160 kB) to each follower.
- **A hostile archive can hold `sync` up,** on an analyst. A claim that it
  never serves gets it discounted in under 90 s, and so do ten that it takes back unserved, one after another. Saving, receipts and repair go on.
- **A hostile archive can lie about who has seen a removal,** and when a gateway was last heard from. No rule uses either.
- **A hostile archive can delay a large object,** by leaving bad bytes in its spool on another archive. The hash catches it, and that
  archive then lets only the producer write there. Nobody is blamed. What it leaves unfinished makes way for other data, and ends with its removal.
- **A hostile archive can spend a share of a gateway's budget:** in a month, an eighth on copies and one object more, an eighth on records and old batches and one roster more, and 256 KiB on talk.
  After that it is called only as a witness, or when no other answers, and is cut off after 40 KiB each time, or what is left of its share for records.
  With a stolen admin's records it can spend more, until a restatement, since an honest archive would send just the same.
- **A hostile archive can take an upload slowly.** It has a minute for each 240 kB, and for all that the connection has taken, whatever it says and however often
  either end starts again. Then the gateway tries another. A link that has itself proved slower than that gives it as long as the link needs.
- **A hostile archive can claim a long queue,** and so keep a gateway waiting for two minutes in all before it leaves.
  By dripping a large object to another archive, it can put off that one's repairs by 30 s, or by eight minutes if it sends a MiB first. Several that drip take turns with the honest ones. By claiming a queue, it can keep
  one request of each asker waiting for 94 s, and with it that producer's repairs. Its copies then stop counting.
- **An analyst asks an archive that only dials through another archive.** That one cannot answer in its stead, since the answer is signed
  over the analyst's nonce (`a_hostile_archive_cannot_answer_for_those_that_are_dark`). It can withhold it, and the analyst then asks through another.
- **A hostile archive can slow a read that goes by claims,** by a few seconds, or for as long as it drips. That is a read of an id that is not found, and one that is not certain.
- **In a list of five or fewer, one archive can hide a write while two others are dark.** It may lie, or have been put back from a snapshot that has its memory and not have noticed.
  Nothing tells that from an honest archive that has nothing newer. The read warns that it rests on so few. With six archives or more, a certain read leaves a margin for it.
- **In such a list, a hostile archive that answers no roll call is as bad as a dead one.** If all the others restart, reads exit 3 until it is removed.
- **Three archives together can announce a batch that they never hand over,** if its producer signed it. Reads of that station then exit 3 until it is written off. It takes all three (`an_announcement_is_not_taken_if_anything_in_it_is_changed`).
- A hostile gateway can stop the reads and listings that take in its own folder, until it is removed. Batches of its own that never open make them warn even then, until `write-off` on each laptop.
- **A removed producer's cap does not cover** positions at which three archives already hold both sides of a fork.
- **Allowances bind producers, and not archives.** With a stolen gateway, three hostile archives (or two, once after each start of another) can pass off any amount as
  replicated. Two can where only four archives are live, and one where three are: it looks just like the last holder of history,
  and a repair is never refused. One can take half of a disk's free room with unfinished uploads, until that is needed. None can spend an honest producer's allowance
  (`an_archive_that_replays_a_batch_which_it_withholds_does_not_spend_the_gateways_allowance`). A stolen admin can raise allowances, or admit more producers, until it is removed.
- **A stolen admin can exhaust memory.** No record is ever dropped. With thousands of generations, or machines of its own,
  up to 64 MiB of its envelopes are in memory, and keep honest ones from spreading until it is removed, a thousand gateways that never finish an upload keep all others queuing, and
  32 that fork fill a have-list.
- **The bounds on memory add up.** Uploads share one budget, however many there are: 1,800 gateways at once took an
  archive to 224 MiB. Hostile archives' have-lists share another, however many those are, and so do members that never read, and archives' waiting queries.
  So it takes an attack during a storm of that size to pass 256 MiB.
- **Strangers can crowd out a machine that an archive does not yet know,** but only from its own address, or from 16 others at once. It gets in
  once that archive has its admission from someone else.
- **Addresses take turns at the S3 and dashboard ports,** so a stranger can keep out only clients at its own address, unless it has a thousand. Both listen on
  loopback unless told otherwise. Saving by other means, and replication, go on.

## Wrong guesses

The decoders were expected to give the findings, and those of the network gave none. Nearly all came from asking,
of each table and each verdict, who else can fill it or bring it about. And a test of the restatement that failed
one time in three looked like a slow machine, until the nodes were asked what they saw.
