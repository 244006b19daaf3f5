# K45: an archive with a cold store passed 256 MiB

**Who found it.** Two recorded runs of 420 gateways, at `090a275`.

**How it showed.** It had 257 MiB where the others had 111. A later attempt did not reach the bound. With all its data in MinIO, one archive refilled 2, 6, 15 and 7 emptied ones, the last beside uploads and reads. It peaked at 194, 206, 213 and 219 MiB, and the others at 64 at most. With no cold store it had 55. That is one run each, of a release build.

**Cause.** Serving from the bucket costs about 150 MiB, whatever the number who ask. A later recorded run of 420 gateways reached 275 MiB, where an archive with no bucket had 82. The cache holds 64 MiB. The rest was glibc: once it has seen a large block freed, it keeps all such in the heaps of its threads. A storm's uploads have [a budget of their own](A12-floods.md), and the two together can well pass the bound.

**Fix.** A process with a bucket has glibc give back every block of 512 KiB or more. Archives with no bucket are as they were.

| One run each of the script, with a release build and glibc's own settings | Peak, MiB | With no bucket |
|---|---|---|
| As it was | 186 | 38 |
| One heap for all threads | 160 | 35 |
| Large blocks are given back | 126 | 39 |

The first guess was the number of heaps, and that was mostly wrong.

**Cost.** Each block from the bucket is mapped afresh. That was not timed.

**Test.** Its script in `testing/known/settled`, which failed before the fix.
