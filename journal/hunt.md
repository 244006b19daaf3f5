# A hunt on real processes

Status: a record of runs

This is the project's own check, and no outside audit. It started from the documents and the built program (140c178), and aimed at what
[the test of every feature](together.md) does not draw. Each mesh had three or four archives, on loopback, on a machine that was short of processors.
The scripts were thrown away. Each fault that was mended has a test.

## What was tried

| | How much | Wrong |
|---|---|---|
| Each file of a gateway, a laptop and an archive: a bit flipped, emptied, halved, zeroed, deleted | Six ways for each of about 45 files | 1, 3, 5 |
| Single bits of a laptop's catalog, index and pins | 400, 150 and 200 | 4 |
| One file or folder of `data` put back from before a wipe | Each of a gateway's and a laptop's, but for logs and the roster | None |
| A gateway enrolled again over its old `data` | Once | 2 |
| `recover read` of a damaged archive | 188 kinds of damage | 7 |
| `put` killed in mid-stream, odd tar streams, S3 uploads cut short | 20 cases | 6 |
| Upgrades from bdbcb7d, of watched files that were appended to, renamed, copied, cut and rewritten, before and after, with the link cut and a kill | 35 gateways, and 7 more that stayed old and went on publishing | None |
| One upgrade with a half-sent 12 MB object, a half-saved 50 MB file, 2,600 rows, `--compress`, `--watch-delete`, S3, a laptop's backlog, a retraction and two removals | Once | None |
| A file of over 4,000 parts: ranges, retractions at the borders of pages, an image put back, pins, `get -r`, `recover read` | 10 states | None |
| Odd S3 keys, and the three listings with small pages, against a model | 101 keys, 150 listings | None |
| Odd logger files through the codec, and odd names and writes in a watched folder | 500 files of 84 MB in all, and 27 | None |
| A laptop that writes and watches, with kills, wipes, images, couriers and pins | 4 histories of 70 steps | None |
| Rows, `--watch-delete` and `put --wait`, read by `get`, S3 and `--follow`, while nodes were killed, paused and cut off | Two runs of 50 s: 97 faults, 611 saves, about 1,600 reads | None |

## What was found

1. **A flipped bit in `machine.key` made another machine.** Any 32 bytes are a key. The node said that it had been removed, and went on confirming saves that no archive would take.
   It now refuses to start with a key that its roster has never admitted. A laptop's `opening.key` is compared with the roster too; its rot had passed for missing keys.
2. **A gateway that was enrolled again kept its old `data`,** which is what the message about a damaged key led one to do. Nothing was replicated in the 15 s that it was given, there was no alert, and the
   watcher took its files for saved. `data` now names the machine that saves in it. A check in `request` would have missed a card that is moved to a replacement.
3. **A laptop that had lost its own unsent save read the version before in silence,** though it had the alert `saved_lost`. Readers learned of such a loss only from gateways' reports. A laptop
   now asks its own outbox as well, and reports a loss as a gateway does.
4. **One flipped bit in the catalog hid a name for good,** in 2 of 400 tries. Flipping each bit of a page of seven rows then gave hundreds of wrong answers. The rows beside a *name* were checked, but SQLite
   searched by a longer key, and took a rotten row for the end of the range. Listings checked nothing. Now each walk checks the row behind its start, and ends only at a row that it has checked.
   That costs a listing two more searches for each name, which was not measured. A checksum on each page would also cover the pages' headers and the index of parts, but it takes a file system layer for SQLite, in unsafe code.
5. **A damaged list of pins stopped reads with no link,** with the words "the stored bytes are damaged". What was kept can now be read, and the message says what to do.
6. **`put --tar` saved a sparse file of the POSIX form as its map of holes,** under a made-up name. It now stops there, and says why.
7. **`recover read` is silent if an archive's newest segment is gone or all zeros.** That folder looks like one that had not yet received those files. Only its index could tell the two apart, and that is not read. The command now always says that another archive may have more. It still exits with 0.

What is left of 4 and 7 is in [KNOWN-LIMITS.md](../docs/KNOWN-LIMITS.md) and [READING.md](../docs/READING.md).

## Not tried

Power cuts, lying archives, the cold store, Python, clones and shifts, and wrong clocks. Nor was there a second hunt after these fixes, beyond playing again what had failed, two upgrades and one run with kills.
