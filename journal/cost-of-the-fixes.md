# What the fixes cost

Status: a record of runs

These are the main costs of [the fixes](bugs/README.md) from `313f794` to `090a275`, as each bug's page gives them. Most are counted from the design, and not measured.

| In | Cost, against `313f794` | Bugs |
|---|---|---|
| | A read exits 3 if, while it is under way, batches rot on the laptop and its catalog is rebuilt. | [W171](bugs/W171-rot-before-a-rebuild.md) |
| | So does the removal of an archive while two are dark, or while one is and another restarts. With three dead, no archive's `sync` ends. | [W40](bugs/W40-removed-archive-and-two-dark-ones.md), [W38](bugs/W38-sync-on-the-small-side.md) |
| | Three void archives, even a thief's, make reads warn and S3 refuse until each is readmitted or removed. So do three that a restatement had not seen, for which a thief's outage takes a second one. So does a mesh that has no archive yet. | [W148](bugs/W148-void-archives-take-data-along.md), [W28](bugs/W28-no-archive-not-found.md) |
| | An archive's word that it lacks what no live one has makes reads warn, even while it is dark. | [W155](bugs/W155-last-archive-that-knows-is-stopped.md) |
| | So does its word that it has lost one side of a fork, for every name of that station, until that side is back or written off. | [W197](bugs/W197-fork-hides-a-loss.md) |
| | A loss that was written off takes a second `write-off` if a card that is put back then saves at its positions. An archive keeps up to 256 stretches of lives for each producer, in memory and in `held`. | [W198](bugs/W198-fork-after-a-loss.md) |
| | S3 refuses a gateway's older files and its listings while that has a backlog, or after a loss. What a new card saves before it hears of that loss is in doubt until it is saved again. From a station's eighth loss on, so is what the same card saves. | [W07](bugs/W07-s3-says-what-get-says.md), [W116](bugs/W116-loss-on-a-card-that-was-put-back.md) |
| | S3 refuses a watched file that has lost rows, until an admin settles that. No retraction ends that, nor after a restored card a rotation. It also refuses a file that has a retracted row again. | [W03](bugs/W03-rows-that-drop-out.md), [W131](bugs/W131-gateways-card-from-before-a-rotation.md), [W162](bugs/W162-one-retracted-row-silences-lost-rows.md), [W166](bugs/W166-retracted-row-is-saved-again.md) |
| | Under `--watch-delete` it also refuses a file whose join is in doubt. That takes `settle` for a log that is rotated by copying or onto a deleted name, or whose rows begin again; for a growing file that a much shorter one follows; for a copy that comes over several looks; for a binary `.dat` that had grown, or had 4 kB; and for a file of state that grows, goes missing or is linked just after it has replaced a deleted one. | [W04](bugs/W04-deleted-file-goes-on.md), [W69](bugs/W69-rotation-by-copy.md), [W86](bugs/W86-rotated-onto-a-deleted-name.md), [W92](bugs/W92-deleted-rows-that-are-still-silent.md), [W99](bugs/W99-daily-log-is-spliced.md), [W143](bugs/W143-deleted-database-is-begun-again.md), [W154](bugs/W154-copy-that-comes-over-several-looks.md), [W165](bugs/W165-short-log-passed-for-state.md) |
| | Before Linux 6.8 it refuses a file on a card that is replaced or made again, if anything was mounted since it was last seen. | [W71](bugs/W71-card-swapped-between-looks.md) |
| | While suspect data cannot be opened, reads of its station may wait 5 s for a key, and S3 refuses them. | [W147](bugs/W147-sealed-suspect-version.md) |
| | S3 refuses a name of which another card has a suspect version that is not proved to be earlier, until `retract` or `vouch`. | [W180](bugs/W180-suspect-version-that-ranks-lower.md) |
| | A read makes one more look-up for each era in which its name was saved, up to 64. That has not been timed. | [W201](bugs/W201-backlog-of-an-upgraded-spare.md) |
| | If a laptop's link goes just after a save has passed an unsent file, reading that file takes `--stale`. | [W149](bugs/W149-own-older-unsent-version.md) |
| | While three archives are dark, `get` may only warn of a loss that its gateway has written off and not named. | [W139](bugs/W139-replicated-data-called-lost-in-a-split.md) |
| **Reads that wait** | A read takes as long as the second slowest archive, and as the slowest while any is dark. It waits 3 s for one that is silent, and up to a minute for one that alone claims something. It then does without that, and warns. | [A02](bugs/A02-nearest-archive-decides.md), [W98](bugs/W98-version-on-one-slow-archive.md), [W05](bugs/W05-read-gives-up-on-two-claims.md), [A21](bugs/A21-mute-claimer.md) |
| | A laptop's `sync` ends with a roll call. It and the laptop's start wait up to 30 s for a dial that hangs, if that archive has something new. | [W89](bugs/W89-sync-past-holders-it-cannot-dial.md), [W168](bugs/W168-sync-gave-up-on-slow-dials.md) |
| | `--stale` waits one second, and not two, for the last two archives, and then calls them dark. | [W183](bugs/W183-stale-read-beside-two-frozen-archives.md) |
| | While a pinned batch cannot be had, each `sync` tries it once more. It exits 3 if no archive is left in reach. | [W182](bugs/W182-sync-succeeds-without-what-is-pinned.md) |
| | A laptop that has an alert of a loss to tell or to end stays in `sync` until an archive has welcomed that visit. | [H119](bugs/H119-sync-left-before-its-alert-had-ended.md) |
| | An archive that has just started serves no reader for 30 s, if most others neither answer nor refuse a dial. A silent bucket delays its start by 5 s. | [T12](bugs/T12-returning-archive-serves-seals.md), [L22](bugs/L22-copies-in-a-dead-bucket.md) |
| **Uploads that wait** | A gateway's first upload after a start waits for every archive to answer or be dialled in vain. After a power cut, it sends nothing until more than half of them have answered. | [T05](bugs/T05-forgotten-at-a-start.md) |
| | A new archive signs only once three others know of it, or all that came before it do. So in a mesh of three, the dead one must be removed before its replacement counts. One that a restatement brings back is new again. A mesh with no data yet waits for archives that another admin has admitted concurrently. | [W52](bugs/W52-admitted-in-a-split.md) |
| | Mending that takes more than an eighth of a gateway's budget can wait for the next month, if no other archive is in reach. | [A09](bugs/A09-junk-spends-the-budget.md) |
| | Gathering begins a round trip later, and a write that adds no row ends a hold. | [W108](bugs/W108-gathered-twice.md), [W132](bugs/W132-write-with-no-row-is-gathered.md) |
| **The operator** | To remove an archive takes `--force` if it and two others are dark or not whole, if it is dark while an object has too few copies, if it says that it lacks what no live one has, or if the laptop reaches none. It may while another's bucket is down. | [L24](bugs/L24-remove-beside-emptied-archives.md), [L26](bugs/L26-remove-of-an-emptied-archive.md), [L27](bugs/L27-remove-of-the-last-that-knows.md), [L28](bugs/L28-offline-remove-of-the-last-holder.md), [L22](bugs/L22-copies-in-a-dead-bucket.md) |
| | `--trust-before` needs two archives in reach. Both it and `--trust-through` stop for more honest histories. | [T13](bugs/T13-backdated-forgery.md), [T14](bugs/T14-trust-through-with-a-laptops-keys.md) |
| | `status --check` can wait a minute on a node that has just started, and does not pass while a full line makes heartbeats late. | [H03](bugs/H03-nothing-is-wrong-without-evidence.md), [H37](bugs/H37-heartbeats-behind-have-lists.md) |
| | A node whose own link goes silent raises `holders_dark` or `offline` after 25 s, and not 10 to 17. A laptop notices a frozen archive three round trips later, and can keep its connection for 20 s while it reads. | [H50](bugs/H50-thin-line-behind-a-proxy.md), [H54](bugs/H54-thirty-archives-on-a-slow-line.md) |
| | A gateway's `run` cuts off a command that has held its folder for 30 s. `recover keys` makes a roll call, and with `--keep own` it fetches the lists of all batches, and rewraps every capsule. | [L21](bugs/L21-run-waits-behind-a-sync.md), [W169](bugs/W169-recover-keys-on-keep-own.md) |
| | No earlier build opens a folder that this one has. | [H39](bugs/H39-sweep-of-bad-files.md) |
| **What a thief can stop** | With an archive's help, it can stop gateways with a false removal until a restatement, and no longer only until its own removal. With a member's, it can put each gateway and archive out once more after that. | [T02](bugs/T02-forgotten-remover.md), [T20](bugs/T20-restatement-lets-back-a-removed-gateway.md) |
| | It can have a gateway's name contested, and stop the reads of a station that has had a replacement, until an admin keeps that gateway. The second doubt can return when that admin is removed. | [T29](bugs/T29-swapped-names.md), [T31](bugs/T31-thief-moves-a-replacement.md) |
| **Radio bytes** | About 2 kB for each start among thirty archives, and a dial to each that is dark or removed. A few SYNs a day for each address that is gone for good. | [T05](bugs/T05-forgotten-at-a-start.md), [T06](bugs/T06-dark-witnesses.md) |
| | Until a restatement, each address that a thief has admitted costs a dial a day: 2 MB for a thousand that answer, where the most was 330 kB. It is twice that if a gateway's starts come less than an interval apart. A link that was down for a day costs a day's witnesses afterwards. Up to four that cut their calls are dialled at every sync. | [T19](bugs/T19-exceptions-to-the-25-syncs.md) |
| | A hostile archive that has a stolen admin's help can make a gateway spend 10 MiB on each connection, until a restatement. | [T24](bugs/T24-honest-archive-blamed-for-junk.md) |
| | A link of under 4 kB/s tries another archive once for each halving below that. | [A05](bugs/A05-false-progress.md) |
| | About 80 bytes for each visit while a gateway has an alert. A batch with no objects, and its receipts, whenever it has something new to say of its losses. One byte in each `Hello`. | [Logs of losses](logs-of-losses.md), [A08](bugs/A08-invented-reports.md), [T08](bugs/T08-restatement-thrown-away.md) |
| | A capsule of 2.4 kB whenever a gateway's clock is set, and once for each card that hears of a loss. | [W34](bugs/W34-snapshot-with-memory.md), [W116](bugs/W116-loss-on-a-card-that-was-put-back.md) |
| | 1.2 kB a capsule for each analyst, on a gateway that was admitted or visited from an offline laptop just after a new key, until it hears from an archive. | [L08](bugs/L08-generation-without-envelopes.md) |
| | A restored gateway may send a replicated backlog again. Where archives cannot reach each other, a gateway visits two of them a second time. | [L14](bugs/L14-receipt-on-a-garbage-rewrap.md), [W37](bugs/W37-receipt-outlives-its-disk.md) |
| **A gateway's disk** | A watched file takes one more fsync for each part, on the logger's disk, and one for each round that saves. A long one that is growing is read once an hour, and at each start. A card that is mounted inside the folder takes a process and a flush at each scan. | [W03](bugs/W03-rows-that-drop-out.md), [L16](bugs/L16-edit-far-back.md), [H13](bugs/H13-hung-folder.md) |
| | Each log of the outbox is read again before it goes, and once more to overwrite its seals. Each review reads what is set aside twice, and a start takes 10 s more if a sector hangs there. | [L01](bugs/L01-read-errors-delete-the-backlog.md), [T21](bugs/T21-endless-dials.md), [H93](bugs/H93-hung-sector-in-a-set-aside-log.md) |
| | 4 KiB for each capsule in each log. Each group of saves takes a small read of the card, and a `statvfs`. | [L02](bugs/L02-saves-under-a-dead-capsule.md), [L09](bugs/L09-spare-copies.md) |
| | `put` reads each file twice, hashes it twice more, and takes one more system call. With several uploads at once, S3 writes their bytes twice. A large object is written in four times as many pieces. | [W14](bugs/W14-put-of-a-changing-file.md), [W133](bugs/W133-killed-put-overtakes-the-next.md), [H38](bugs/H38-many-watched-files.md), [H115](bugs/H115-no-margin-for-uploads.md) |
| | A multipart upload is joined again if its client hangs up, its key is written meanwhile, and it then retries. | [W185](bugs/W185-abandoned-upload-overtakes-the-next.md) |
| | A read or listing of a name that both the first release and a later one have saved makes up to 64 more lookups. | [W199](bugs/W199-card-goes-on-with-an-earlier-file.md) |
| | A binary `.dat` of over 4 MiB is read whole at each look that finds it grown, and sent again whenever its header changes. If that is between every two looks, none of it is saved until it rests or is overdue. | [W186](bugs/W186-long-binary-dat-keeps-its-old-header.md) |
| **An archive's disk** | One more write and fsync in each commit that stores something. | [W29](bugs/W29-shortened-segment.md) |
| | A commit that stores an envelope, a rewrap or a reseal also saves the index, and waits for that. A rewrap of 3,000 keys takes about a tenth longer, and 4.0 MB of disk, against 1.5. | [W179](bugs/W179-key-log-cut-short-after-a-kill.md) |
| | On a link that cuts every session, a gateway tries each archive once before it slows down. With 30 archives that cost 43 kB in 150 s, against 20. | [A22](bugs/A22-archives-that-hang-up-hold-a-gateway.md) |
| | About 2.6 kB more for each capsule after a removal, and 1.6 kB more at each later removal of a laptop. | [T22](bugs/T22-old-seals-wait-for-a-second-laptop.md) |
| | A batch is read back by each partner, and signed for again, if its third receipt takes over 2 s, or an archive connects or finds rot meanwhile. | [W83](bugs/W83-stale-receipt-in-one-session.md), [W93](bugs/W93-second-round-of-receipts.md), [W94](bugs/W94-whole-within-two-seconds.md) |
| | The scrub drops what it has checked from the kernel's cache, and `verify` fetches what was cached of the bucket. While a bucket refuses a read, it is asked again each second. | [W63](bugs/W63-verify-read-the-cache.md), [W153](bugs/W153-verify-read-the-buckets-cache.md), [L29](bugs/L29-bucket-that-gives-nothing-back.md) |
| | One that has lost what nobody else has reads its whole store again, ever more seldom, until that is written off. | [H100](bugs/H100-read-errors-are-not-tried-again.md) |
| **A laptop's disk** | It makes its catalog again, and fetches every batch's seals, at the upgrade and after each rebuild of its index. With no room, it does so in memory at each start, in up to 192 MiB. | [W09](bugs/W09-page-checksums.md), [W43](bugs/W43-found-again-behind-the-cursor.md), [H98](bugs/H98-upgrade-of-a-full-laptop.md) |
| | Its budget leaves every batch listed, so those lists can pass it. | [W144](bugs/W144-budget-under-a-read.md) |
| | `pin` takes a few fsyncs, and reads all that is pinned once. `unpin` takes as long as writing what it erases. | [W17](bugs/W17-pin-power-cut.md), [W44](bugs/W44-pin-over-a-rotten-batch.md), [T15](bugs/T15-unpin-power-cut.md) |
| | `get` takes an fsync for each file that it writes or adds to. Each transaction of the catalog, the pins and the index takes one more page. | [L18](bugs/L18-four-suspects.md), [W73](bugs/W73-zeros-in-a-mirror.md), [W67](bugs/W67-backup-under-a-later-log.md) |
| | More looks in the catalog: for other disks' versions of a watched file, with `--since` at every object of a name that is too old, for a `HEAD` or a whole `GET` of what did not come through S3, and through a watched file's parts once anything is retracted. | [W131](bugs/W131-gateways-card-from-before-a-rotation.md), [W146](bugs/W146-since-and-a-log-whose-clock-went-back.md), [W125](bugs/W125-rclone-and-a-stuck-clock.md), [W166](bugs/W166-retracted-row-is-saved-again.md) |
| **Processor** | A gateway trims its heap before it packs a block. Every payload is hashed once more, and those over 64 KiB use ChaCha20 even where AES is faster. | [T16](bugs/T16-clones-share-a-key-stream.md), [H115](bugs/H115-no-margin-for-uploads.md) |
| | A command that finds no node forks one. Each lookup in a gateway's index that reaches SQLite changes thread twice. | [H43](bugs/H43-save-waits-behind-another-command.md), [H36](bugs/H36-hung-read-of-the-index.md) |

The workloads of `testing/workloads/short` were played three times each with `313f794` and `73729c0` in turn, as release builds, on 32 cores that ran nothing else, with `--links stream --quiet-spell 0s`.
That commit has the fixes of some two hundred bugs, but not the last ones. No run broke a promise.

| | `313f794` | `73729c0` |
|---|---|---|
| `storm`: p99 wait | 12.1, 14.1, 12.9 s | 11.3, 12.9, 14.3 s |
| Its link bytes | 1.13, 1.21, 1.16 | 1.12, 1.16, 1.24 |
| Its processor time for each copy | 1.03, 0.98, 0.98 ms | **1.29, 1.28, 1.34 ms** |
| Its empty sync | 1,437 B | 1,441 B |
| `flood`: p99 wait | 0.40, 0.51, 0.40 s | 0.44, 0.43, 0.44 s |
| Its processor time for each copy | 2.59, 2.56, 2.51 µs | **2.82, 2.72, 2.65 µs** |
| Its dearest empty sync | 1,439 B | **1,934 B** |
| Its largest gateway | 26.9, 27.2, 26.6 MiB | 23.1, 22.5, 23.1 MiB |
| `revocation`: median save | 6.1, 6.5, 6.0 ms | **7.4, 6.9, 7.2 ms** |
| Its median read | 10, 10, 9 ms | **1.2, 1.0, 1.1 s** |
| Its p99 read | 0.3, 0.6, 1.0 s | **10.2, 10.2, 10.4 s** |
| Its link bytes | 8.15, 8.11, 8.13 | **8.45, 8.34, 8.72** |
| Its refused reads, of about 240 | 0 | **17, 26, 25** |

That mesh is split in three for half of the run, and a read now waits for the archives that it cannot hear. In one more run we looked at which reads were refused: all 22 were those of the laptop that had been removed.

The full `revocation` was played in the same way with `313f794` and `8bfa77e`, which has all the fixes but one. Both were built with 16 code units and no link-time optimisation. No run broke a promise. The host was starved in the first run of `313f794`.

| | `313f794` | `8bfa77e` |
|---|---|---|
| Converged, after 80 s of load | 80.5, 80.5, 80.4 s | 82.4, 82.8, 82.0 s |
| Median save | 84, 9.6, 8.9 ms | 11.7, 11.2, 10.7 ms |
| Median read | 39, 18, 16 ms | **101, 82, 80 ms** |
| p99 read | 1.1, 1.0, 1.0 s | **10.4, 10.4, 10.7 s** |
| Refused reads, of 4,000 | 0 | **0, 28, 27** |
| Link bytes | 5.38, 5.40, 5.36 | **5.65, 5.63, 5.59** |
| Processor time for each copy | 703, 688, 665 µs | **977, 961, 961 µs** |
| The rewrap | 5.0, 4.4, 4.0 s | **7.4, 7.1, 7.7 s** |

The full workloads were measured earlier, on 32 cores that ran nothing else, on stream links, with `313f794` and `2b7cda8` in turn. That commit has the first fix of about a hundred bugs, and none of the later changes.
Both were built with 16 code units, and not one, so both take more memory than a release. No run broke a promise. **Only `flood` ran more than once,** and the host was starved during `revocation`.

| | `313f794` | `2b7cda8` |
|---|---|---|
| `flood`: p99 wait | 2.44, 3.29, 2.98 s | 2.51, 3.16, 3.41 s |
| Its processor time for each copy | 2.80, 2.77, 2.75 µs | 2.68, 2.86, 2.94 µs |
| Its largest gateway | 34.6, 32.8, 32.2 MiB | **37.2, 38.1, 37.4 MiB** |
| `dark-third`: p99 wait; link bytes | 35.1 s; 1.116 | 35.4 s; 1.126 |
| Its repair | 34 s | **59 s** |
| `revocation`: p99 of a save; of a read | 0.28 s; 1.1 s | **1.3 s; 9.8 s** |
| Its link bytes | 5.37 | 5.52 |

The last forty fixes were measured with the short `storm` and `flood`, three times each with `60e0af6` and `e72abf9` in turn, on stream links, on 32 cores that ran nothing else.
Both were built with 16 code units and no link-time optimisation. No run broke a promise. The only cost that shows is about 0.4 MiB of memory. Reads and a rewrap were not measured.

| | `60e0af6` | `e72abf9` |
|---|---|---|
| `storm`: p99 wait | 14.3, 12.5, 13.1 s | 11.8, 11.6, 13.4 s |
| Its processor time for each copy | 1.70, 1.62, 1.69 ms | 1.59, 1.73, 1.67 ms |
| Its link bytes | 1.20, 1.14, 1.18 | 1.16, 1.16, 1.16 |
| Its largest archive | 31.8, 31.9, 31.6 MiB | **32.2, 31.9, 32.3 MiB** |
| Its largest gateway | 21.5, 21.4, 21.5 MiB | **21.9, 22.0, 21.9 MiB** |
| `flood`: p99 wait | 0.42, 0.50, 0.44 s | 0.46, 0.45, 0.48 s |
| Its processor time for each copy | 3.01, 3.16, 3.09 µs | 3.08, 3.15, 3.22 µs |
