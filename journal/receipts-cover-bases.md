# Receipts cover bases

Status: current

## The problem

A delta was confirmed by [a second protocol](safe-deltas.md): after its receipts, the gateway asked one archive whether three could read each base. That took six messages, two fields of a courier's letter, four timers, and a count of tries after which the gateway guessed.
The answer was unsigned, and a dark holder was believed (left23). A courier needed a second trip. `events` could not afford to ask, unless somebody followed it. K1, left22, ford2, ford5, ford6, tide2, tide3 and well1 were all bugs in it.

Deltas of files that were `put` made it worse. Nothing can read such a file again, so an orphan needed the user (tide2), and nothing says when it has gone, so its memo confirmed a thief's guesses for days (K37).

## Only watched files

`put` and S3 now send every file whole. That is a real cost: [a database of 7 MB](deltas.md) took 1.6 kB a reading, and now takes 1.3 MB, unless it is in a watched folder.
So `put` warns when a name of 100 kB or more comes again, and S3, whose clients show no warning, raises `sent_whole`. That needs one new file, 16 KiB of short hashes of names. The memos could not serve, since they are what had to go.

## The options

These were argued, and only the last was built.

| | |
|---|---|
| Rest only on confirmed bases | The bases of left23 and tide2 were confirmed. Offline, each version would repeat all changes since the last link. |
| Sign the old answer, three times | It mends left23 alone, for some 140 bytes a base, and keeps the rest. |
| Name the bases beside the batch | Archives would not store the list. But every message that carries a batch, and the courier's file, would have to carry it too. |
| Name only the nearest base, and have signers follow the chain | It is 4 bytes a delta, and not 4 a base. But each missing link costs a round trip, and earlier releases' batches name nothing. |
| **The batch names them, and each receipt says which its signer could not read** | Chosen. |

Our first plan was to name the bases that are replicated when the batch is signed. That cannot be: a backlog's ids are foretold, and two exports must sign the same batch. So it names those that were replicated when the delta was *saved*.
The others get their own receipts after that, and the delta waits for those on the gateway. A base has two bytes of its id, since a position alone may be of a fork's other side (tide3).

One bit in the receipt would have been simpler. But one lost base would then have every other file of the batch sent whole. So there is a bit for each base, and the field is absent while all is well.

A signer that lacks a base asks every archive where it is, and pulls it. The fetcher could not serve: it takes only its share, and gives way to uploads. If nobody has it within 4 s, or no good copy comes in a minute, the signer signs all the same, and says so.
Declining would stop the whole log while the holders are dark. The gateway then saves the file whole, and one `sync` says that a version is not confirmed.

A reading is remembered for a second, and ten more for each megabyte, or until the archive meets rot. Every batch of a backlog names the same bases, and a fixed time would be either too long for a small one or too short for a large one.
While an archive reads bases itself, it does not count its partners as late, for up to 5 s.

## What it costs

TCP payload on loopback, both ways, for a change of 8 bytes in a watched file of 2 MB. The machine was busy, and each was run once, so we give no times.

| | Before | After |
|---|--:|--:|
| Each sent with a `sync`, median of 60 | 2,327 | 2,189 |
| Each sent with nobody waiting, median of 60 | 1,183 | 1,220 |
| A backlog of 100 | 210,024 | 208,383 |

Under shares, an archive that stands in keeps the bases that it has fetched. If all of a base's holders are dark, the file crosses the radio whole, though nothing is lost.
If a base has rotted on every archive, its deltas used to wait for the gateway's copy, and then be confirmed. They are now orphans, and the file goes whole.

## What went wrong

We kept the orphans in a small file, and took care that it was written before the outbox let go. A test that kills the gateway just after the receipts then failed in four runs of six.
A start takes any batch in the gateway's own store for landed, and that copy is written sooner. It now asks again for the receipts of a batch that has a delta.

## The upgrade

A delta that was waiting for the old question counts as confirmed, since its bases had three receipts. Calling it an orphan would have had nearly every gateway send its database whole. The next change names the same bases.
