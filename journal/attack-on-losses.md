# An attack on the mends of losses and wrong answers

Status: current

A language model that had written none of these changes listed what they promise, and tried to break each on real processes, with a test build of `bfd02d4f`.
It is one of our own checks, and no outside audit. The machine was overloaded throughout, so we give no times. Each try was made once, unless it has a script.

## What was tried

| Promise | Tries | Result |
|---|---|---|
| A courier carries no receipt for what is lost (B16, P63, P66). | Seven archives with shares, two of which only dial, were all put back. The carrier had not synced, or was an archive, or two archives were dark. | Held. If the receipts had left the office before the loss, the logger's file is deleted, and reads then exit with 3. |
| Darkness alone sends nothing again. | With three copies, all holders went dark and all others restarted. The same after 40 more writes, and after the first holders had been drained and removed, and on the small side of a split, among wiped archives. | Held. A `sync` cost about 1 kB or less. |
| What is lost is sent again (P6). | Every archive was put back, with and without shares, behind links of 12 to 64 kbit/s. | **`ebb6`**, at 20 kbit/s and less. |
| A gateway keeps its last copy, whenever it is killed (P7, P63). | Four priorities, deltas, `watch-delete`, a disk budget, cuts, couriers and two dead archives of eight, of which three only dial. There were 91 kills, in one run with shares and one without. | Held. Every file and all 157 versions read. |
| Only a base that nobody can give makes an orphan. | Shares among archives that mostly only dial, with holders dark. Bases in a cold store. | **`ebb4`**, with a slow bucket. After the mend, one bucket that is down makes no orphan either. |
| A card signs what it has not sent (P31). | A held-back version died with a card that was wiped, put back, replaced, or wiped and reached by courier. | Held. All twelve reads warned. |
| A closed gateway leaves no doubt. | Beside a busy logger, a stopped node, an orphan, a loss, an old card, an old courier's file, and archives that were put back or dark. | **`ebb2`** and **`ebb3`**. |
| A version's id gives the same bytes, or none (P30). | Each part of a log and each delta was retracted, settled and restored, and the card was wiped. All ids were read, whole and in ranges. | `get` held. **`ebb5`** is in S3. |
| A check of the roster lasts 90 s (P80). | A laptop as the publisher, a mesh of three, three priorities, and a jump of the time since boot or of the time of day, as after a suspend. | Held. |
| `init` takes the first archives. | Fifteen kinds of bad or odd input. A founder that never ran, and was then removed. | Held. Each refusal left the folder free for another try. |
| A sound address raises no `not_dialled`. | Nineteen minutes of restarts, a pause and dark archives. An archive that gained an address. | Held. |
| `put` leaves out only what the name reads as. | After a retraction, a loss, a restored disk, and with nothing announced. Sixty puts of three contents. | **`ebb1`**. |
| Small things are refused or told. | `1M` as a time, a key inside a text given to `send`, and a large file sent again by `put` and S3. | Held. |
| Vain dials cost little, and the gateway comes back. | Read in the code, and played in a unit test. | A small budget kept a gateway from its link for six hours. |

We did not try again the missing S3 address, waiting commands, the first visit over a long round trip, or paths that drop full packets.

The lab's `blackout` ran with all 30 archives, ten of them dark, but only 42 gateways and about 9,000 objects. It drained before the ten came back, and broke no promise. The first run made only 2 live reads, so we ran it again with more: all 135 were right, and every read by name was certain.

| The recorded check | Writes | Reads | Faults | Breaches |
|---|--:|--:|--:|---|
| Seed 9101 | 1,773 | 706 | 106 | P111, 7 times on one gateway, the first at 33,404 KiB. A test build is larger than a release, and we did not try one. |
| Seed 9102, with five copies among ten archives | 1,697 | 353 | 105 | None |

Those runs came before the mends. Each `ebb` has a settled script now.

## Three choices among the mends

**An unsent copy stands for a file only if this process saved it, or the archives agree** (`ebb1`). A disk that is put back looks like any other, and its outbox may have a version that was sent and replaced long ago.
We first meant to go on trusting the outbox when there is no link. But the same wrong read follows once the link is back. So a laptop with no link and no running node now saves such a file again, which costs room.

**A base is read on from where its bucket made it wait** (`ebb4`). The reading took bytes that were on their way for unreadable, and began again, so it got through only once the whole base was in the cache. Blocking the job's thread would have been shorter, but uploads
are hashed there too. Trusting what has moved would confirm a delta whose base nobody had read. The cost that stays is the download, at most 100 kB a second for each base, and the delta's log waits for it.

**Each vain dial has a pause of its own.** [They used to come a dozen at a time](what-the-carrier-bills.md#dials-that-nobody-answers), and then pause for all twelve. The bytes are the same, and the longest wait, worked out and not measured on a radio, is:

| Budget | Before | After |
|---|--:|--:|
| 20 MB or less | 6 hours | 31 minutes |
| 100 MB | 71 minutes | 6 minutes |
| 2 GB | 214 s | 19 s |

One dial may meet a dark archive, so the link can take a few pauses to be found. A `sync` still gets a dozen at once.

S3 used to offer a cut log's plain id as the way to read it (`ebb5`). Refusing that would have left only a restart with `--s3-despite`, so the refusal offers the id with `-cut`.

## The second reading of changed tests

| Test | Verdict |
|---|---|
| `rows16` | It could no longer fail, since an old laptop always warns. That read must now fail, and all five pictures must be listed after the upgrade. |
| `deltas/model.rs` | Rot on a card that was taken out excused what the next card saved. It no longer does. An id is still held to exact bytes only while the watcher is idle, and otherwise to a state of its own file, since a gateway lists no names. |
| `histories/unsent.rs` | Sound. It excuses only the case that the known limits state. |
| The simulator's `--losses` | Sound. It still wants keys for each log's last capsule, and asserts that the last write is among those. |
| `recorded/features` | Sound. The first version is sent in the same phase as before, and the delta is now read back too. |
| `publisher/tests/receipts.rs` | Sound. The three tests that went were of the question that went. |
| P112 | Only the three gateways that watch get a fifth thread, and the forgery on another is still caught. But P112, P58 and P59 had been weakened without the mark that says so, which they now have. |
