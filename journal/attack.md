# Attacking it

Someone who had written none of it read the documents and the protocol, and then played a stranger, a stolen
gateway, a hostile archive and a stolen laptop. [The threat model](../docs/THREAT_MODEL.md) lists what is still open.

## How

| Way | For | Why |
|---|---|---|
| Real engines on perfect links (`crates/attack`) | Lies | A thief needs to say exactly one thing at exactly one moment. The simulator's liar only rewrites honest frames, at random. |
| Real processes (`crates/cli/tests/attack`) | Memory | Three of the leaks were in buffers that no engine sees. |
| libFuzzer (`fuzz/run.sh`) | Panics | It needs only stable Rust, with coverage switched on for our own crates and their parsers. |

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

## Fuzzing

Overflow checks were on. Inputs are given good checksums, but not good signatures, so what lies behind a
signature is reached only by `engines`, which signs with stolen keys.

| Target | Inputs | Panics |
|---|---|---|
| `frames`, `batch`, `keys`, `object`, `record`, `request`, `ticket`, `courier`, `log` | 10 million each | 0 |
| `folder`: segments, key logs and outboxes, read as recovery does | 14 million | 0 |
| `store`: the same, opened as a node does | 1,582,224 | 2 |
| `state`: the small files that an engine reads as it starts | 340,029 | 1 |
| `engines`: five engines, and up to 48 hostile moves | 103,372 | 0 |

The last three are far short of 10 million, since each input opens a store or five. There is no target yet for the
index's and the catalog's rows, the outbox's cursor, the watched folder's cursors, the cold
store's stubs, or the local socket. HTTP and TLS are left to `hyper`, `s3s` and `rustls`.

## Wrong guesses

The decoders were expected to give the findings, and those of the network gave none. Nearly all came from asking,
of each table and each verdict, who else can fill it or bring it about. And a test of the restatement that failed
one time in three looked like a slow machine, until the nodes were asked what they saw.
