# What was measured before the design

Status: a record of runs

January 2027, on a shared 32-core Xeon; trust the ratios. Most rows are one to five runs. The scratch
programs are in `experiments/prototypes/`. These are the first journal entries' facts.

## Group keys: why not MLS

| System | Why it does not fit as it is |
|---|---|
| MLS (RFC 9420; OpenMLS, mls-rs) | One commit an epoch needs an agreed order, so a coordinator or fork repair. Every member decrypts. Newcomers get no history. Its tree pays off with thousands of readers; we have eight (9.3 kB to seal to all). |
| Keyhive, BeeKEM | Order-free, but editing implies reading. Pre-alpha. |
| p2panda-auth 0.7.1 | Writing implies reading. Reproduced: a removed admin backdates the removal of its remover, and a machine that the remover had removed is a member again. |
| Tailnet lock | One branch of a fork wins, which would drop a concurrent admission. |
| localfirst/auth, Matrix, Jazz | Seniority or claimed time settles duels, so backdating works. Jazz alone has write-only members. |

`experiments/model/roster_model.py`, 100,000 random histories with backdating thieves: the design's rule for a
usable generation leaked in 0, "the deepest generation" in 26,672, "no known holder is out" in 506.

Wrong guesses on the way, each worth a test:

- Erasing old access records once two analysts had signed the rewrap. A stolen admin admits a second
  analyst, both sign garbage, and every key is lost.
- Sending access records before the bodies. A removal in mid-upload then leaves the rest readable.
- Capsules that did not name the roster. A hostile archive hides a removal from an analyst, which
  rewraps new objects to the old generation.
- Letting the recovery key void all that an admin signed after some point. That silently undid the
  admin's honest removals, and the thief could still force new generations forever.
- Allowing a key to be readmitted after a restatement had voided its removal: 5 leaks in 10,000.
- Receipts that covered the page but not the seals. A lying first hop forwards garbage seals.
- Taking records only from members. Two sides that had removed each other's archives never merged.

## Cryptography (µs on one core)

| | |
|---|---|
| HPKE seal / open, `hpke` 0.15 | X25519: 87 / 69, 80 B. X-Wing: 82 / 100, 1,168 B. Neither crate nor hybrid has a paid audit. X-Wing panics in Auth mode; use Base. |
| Ed25519 sign / `verify_strict` | 19 / 46. One signature an object would cost 2,760 core-seconds in a flood of 60 million copies. |
| BLAKE3, 256 B / 29 kB / 12 MB | 0.26 / 6.3 / 2,084 |
| AES-256-GCM (`ring`) | 0.27 / 3.9 / 1,523 |
| ChaCha20-Poly1305 (`ring`; RustCrypto) | 0.34 / 15 / 6,290; 1.8 / 26 / 9,941 |
| AES-SIV wrap of a key | 0.8, 48 B. For 500,000 records: 0.4 s and 24 MB, against 91 s and 584 MB with HPKE each. |

Reproduced traps: of 1,000 crafted signatures `verify_batch` took 519 and `verify_strict` none, which
would split replicas. A signer can make many valid signatures of one message. One AES-GCM ciphertext
opened under two keys. 122 hashes that XOR to zero were found in 0.4 ms.

## Reconciliation (bytes both ways, round trips)

| Difference | Floor | Inventory | Negentropy, by producer | Rateless IBLT, ideal stop | Have-lists |
|---|---|---|---|---|---|
| 0 of 6,667 | 0 | 213k | 321, 1 | 49, 1 | **46, 1** |
| 20 of 6,667 | 640 | 214k | 1.6k, 2 | 1.4k, 1 | **698, 1** |
| a fork, 20 each side | 1.3k | 215k | **2.9k, 2** | 3.1k, 1 | 4.3k, 3 |
| 0 of 2 million | 0 | 64M | 381, 1 | **49, 1** | 5.0k, 1 (50 against a cached list) |
| 6,000 of 2 million, tails | 192k | 64M | 730k, 3 | 433k, 1 | **201k, 1** |
| 2,000 holes in 2 million | 64k | 64M | 3.7M, 3 | 145k, 1 | **80k, 1** |
| CPU ms, 100 of 0.2M / 2M / 20M | | | 3.3 / 27 / 268 | 45 / 396 / 4,006 | **0.13 / 0.14 / 0.15** |

The CPU row is for uncached implementations; with doubling batches the IBLT took up to 11 round trips.
Have-lists with the fallback were exact in 5,000 random mixes of forks, holes and lag. Thirty lists
for 2 million ids take 151 kB, and finding all that is below three copies takes 0.6 to 2.4 ms. LtHash
costs 0.49 µs an item. Use `negentropy` 0.5.3 or later, with ids keyed for each connection.

## Transport (600 ms round trip)

| | TCP + rustls | quinn | iroh 1.4 |
|---|---|---|---|
| Connect, 200 B each way, close: IP bytes | **2,092** | 4,872 tuned | 12,243 tuned |
| Round trips to the answer | 3 | **2** | 2.2 |
| Idle bytes a minute | **0** | **0** | 18,800 (27 MB a day) |
| 10 MB upload, overhead up + down | 5.5% | **5.0%** tuned | 5.2% tuned |
| 2 MB at 1 Mbit/s with 2% loss | **21 s, +9–16%** (BBR); 54–77 s (Cubic) | 38–63 s; BBR 20 s, +49–91% | 61–69 s |
| CPU seconds a GB, loopback | **0.65** | 0.93–1.87 | 2.35 |
| Idle RSS, MiB | **3.6** | 4.2 | 13.5 |

What mattered: `TCP_NODELAY`; a listen backlog of 1,024 (128 stretched 300 connects from 0.07 s to
1.2 s); no TLS resumption, so that each connection rechecks membership; no multiplexer (yamux cost
1.7 times the CPU). `turmoil` ran TCP with rustls unchanged. `iroh-blobs` took 5,000 to 9,000 small
inserts a second and reached 2.3 GiB. `experiments/prototypes/transport/wire.py` is a working packet link.

## Storage (2 million objects of 256 B, commits of 1,000)

| | Segments | fjall | redb | SQLite |
|---|---|---|---|---|
| Keyed by hash: CPU µs, bytes written an object | **0.8, 300** | 6.3, 864 | 28, 6,988 | 39, 17,805 |
| In producer runs | **0.8, 280** | 2.6, 709 | 2.9, 511 | 2.6, 709 |
| One flipped bit | must resynchronise past it | won't open | wrong value, silently | wrong value, silently |
| Deleted values still in the files | not tested | all | none after compaction | none with `secure_delete` |

A file for each object managed 7,000 to 12,000 a second with 30 writers. Plain writers with fdatasync
took 0.8 to 1.5 s for 2.7 GB, and 15 to 18 s for 27 GB. To test a power cut as root: mount an ext4
image with `commit=300`, kill the writer, copy the image while mounted, and mount the copy.

## The peer: Syncthing 1.19.2, untrusted devices, tuned, fsync on

10 gateways, 3 archives, 256 B files, 10 cores (`experiments/prototypes/syncthing_storm.py`). Version 2 was not
measured, and 1.19 wastes CPU on each connect, so claim nothing about connect time or gateway memory.

| | |
|---|---|
| To three copies | 1,700 objects a second (100,000 in 58.8 s); 1.4 to 1.9 ms of CPU a copy |
| Gateway link | 5.1 to 5.7 kB an object; **3.02 times** the payload for 12 MB files on a capped uplink |
| Reconnect, nothing new | 8.5 kB over its three links (rsync, 6,667 files: 500 kB) |
| A flipped bit on an archive | Still "in sync" after a rescan |
| A gateway deletes its files | All three archives delete theirs, by default |

Its users ask to free space once N copies exist (issues 8168, 8668), for metered-link controls (8394)
and for a courier mode (3374). restic's have asked for producers that cannot read since 2015 (187).

## Ecosystem

- Campbell loggers write TOA5 (CSV with four header lines), often to one growing file, and push by
  FTP, HTTP PUT or MQTT. Analysts use pandas, R and Parquet.
- `s3s` served boto3, rclone and DuckDB. **In 0.14.1, an unsigned `x-amz-copy-source` on a presigned
  PUT copies another object.** 0.17 fixes that but declares Rust 1.96. Refuse unsigned `x-amz-*`
  headers yourself, and check checksums and body sizes in the backend.
- For tests: `duckdb==1.5.5` with `duckdb-extension-httpfs` from PyPI works offline; `moto` and
  `s3s-fs` are S3 servers. PyPI's `spotpy` ships real hourly catchment data
  (`driver_data_site24.csv`, free to use with a reference).
- `minicbor` let a signed format gain a field; `postcard` did not. Also fit: `rangemap`, `axum`,
  `notify`, `prometheus-client`, `indicatif`, `object_store`, `proptest`, `bolero`, `cargo-deb`, `sd-notify`.

## Codebases that we learned from

| From | Take | Leave |
|---|---|---|
| quinn (`quinn-proto`, its `tests/util.rs`) | Protocol logic that is handed events and the time, and returns what to do. Tests drive two ends in memory until idle. | Its 559-line transmit function. |
| rustls (`CONTRIBUTING.md`, `manual/implvulns.rs`) | Types that only a verifier can make: here, verified, durable and replicated. Files that read top down. Errors that tell a misbehaving peer from a local fault. | A catch-all string error. |
| rage (`age/src/keys.rs`, its testkit) | A type for each key's purpose, wiped on drop. Vectors, most of which must fail, each in a named way. Errors that recommend the next step. Snapshot tests of the command line. | Sync and async code in one file. |
| Tailscale's `tka` (`chaintest_test.go`, `limits.go`) | A file for each concept. Histories drawn as small graphs in tests. All bounds in one place. | Joke names. |
| TigerBeetle (`TIGER_STYLE.md`, its simulator) | Bound everything. Units in names. Comments that say why. A seed replays a failure. A planted bug proves each checker. | A 12,000-line file. |
| restic (`doc/design.rst`) | A format document from which a stranger could write a reader, and a threat model that says what each attacker can still do. | |

In the Rust ones, the median file has 170 to 300 lines, and the median function 6 to 11. Nine functions in ten are under 40.
