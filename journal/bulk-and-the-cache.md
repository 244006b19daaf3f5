# Bulk, the kernel's cache, and the gaps that gained nothing

Status: current

## The problem

One core took about 320 MB a second of 12 MB objects, and 220 of 29 kB ones. The aims were 600 and 400, and 10,000 live writes. **None is met.**

For large objects, filling the kernel's cache took 18% of the time, and 40% when the virtual machine had not touched those pages before. Sockets took 18%, AES 9%, copies in memory 8 to 13%, and hashing 8 to 19%.
An object was written, read back and hashed, and then read and hashed again for each partner.

## What was built

**Changes 3 and 5 are not in the product,** and are kept as [a patch](../experiments/gaps/direct-and-lazy.patch). Direct writes showed no gain against the last release, and needed a second way to write with a fallback.
The lazy note gained 8%, but took away a defence against a disk that loses what it has synced. The runs below had both, unless they say otherwise.

1. **An object is hashed as it arrives.** Only what came before its spool was last opened is read back. The old reading came from the kernel's cache, so it said nothing of the disk.
   It holds the engine for about 20 µs a frame.
2. **A first copy is not hashed again for its partners,** who hash it themselves. Once one has turned a batch down, the batches that were waiting are checked as they are read. So an archive still finds its own rot.
3. **What an archive sends is written past the cache,** on Linux, in runs of 512 KiB or more. A gateway's upload is not, since it is about to be read for two partners. The queue is written out at 2 MiB, and not at 256 KiB.
   A slow line never makes such a run. The price is that the first further copy is read from the disk.
4. **A range is read in one piece, and checked where it lies.** That saves two copies.
5. **In a rush, the note of what is held has no fsync of its own.** A start notes again whatever is held. So a loss goes unseen locally only if a power cut takes both the note and batches that had been synced.

## What each gains

These are runs of one build with [switches](../experiments/gaps/switches.patch), for each second of an archive's processor. Two runs of one setting differ by up to a tenth. Change 2 came later, and has no switch.

| 12 MB objects, MB | A quiet machine | A very busy one |
|---|--:|--:|
| Only change 4 | 364 | |
| Hashing on arrival too | 383 | 378, 331 |
| That, and writing out at 2 MiB | | 381, 418 |
| Direct writes, but written out at 256 KiB or 1 MB | 349, 348 | |
| **Direct writes at 2 MiB** | **424** | **413, 442** |

| A quiet machine | 29 kB objects, MB | Live writes | Their median wait, ms |
|---|--:|--:|--:|
| Without change 5 | 251 | 2,151 | 32 |
| **With it** | **261** | **2,314, 2,336** | 30, 29 |
| Ticks 2 ms apart | | 2,058 | 38 |
| Saves of the book 4 ms apart | | 1,978 | 35 |
| Commits 8 ms apart | | 2,091 | 33 |
| One roll call at a time | | 2,164 | 33 |
| All four of those | | 2,285 | 44 |
| Ticks 2 ms apart and commits 8, written out at 2 MiB | 301 | | |

Among 60 archives a write took 17.0 ms. With ticks 4 ms apart it took 15.8, and with half as many calls and 5 s in the tray as well, 16.1. Both lowered the rate, and neither was kept.

## Against `412e7ab7`

Builds without LTO took turns, three times. The virtual machine waited for its host's processors for longer than each run took, and longer in the later build's runs. NATS was not played.

| For each second of an archive's processor | `412e7ab7` | `cc9b56eb` |
|---|---|---|
| 12 MB objects, MB | 335, 266, 252 | 300, 286, 292 |
| 29 kB objects, MB | 198, 169, 239 | 186, 193, 228 |
| Live writes, which also have [the earlier gains](sharing-among-writes.md) | 921, 1,126, 1,020 | 1,262, 1,684, 1,820 |

**So these runs show no gain for bulk beyond their noise.** Only the switches do.

## Wrong guesses

- **That a live write's cost was mostly its group's:** fsyncs, wake-ups and bundles. Then longer gaps would have cut it, and they gained nothing. It is spread over each write's 22 messages.
  Signatures take 16%, fsync 12%, ordered maps 10%, sockets 10% and malloc 7%. So MAC receipts would save under 3%, and the whole of the store's `put` takes 4%. Only a protocol with far fewer steps can give four times as much.
- **That direct writes would gain at any length.** Each waits for the disk, so short ones cost more than the cache does.
- **That clerks' hashes would bring 60 archives near 8 ms.** Decoding and sorting the gifts takes about 5% of the time, though gifts are most of the bytes. Checks of signatures take 13 to 22%. That was not built.

## What is left

- rustls copies each byte three times on its way in. Its unbuffered interface would save two.
- The queue copies each frame once. To keep the frame itself would pin the whole buffer that it came in, which a hostile sender could make thirty times as large.
- Small batches go through the cache, since segments are appended to at any offset.
