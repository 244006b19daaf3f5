# H115: a gateway that took many uploads had no margin of memory

**How it showed.** A developer saw `a_hundred_slow_uploads_fit_a_gateway_and_read_back_whole` fail once on a loaded machine, with 12,576 KiB where it allows 12,288. A tester of the core saw a gateway that serves S3 reach 32,948 KiB
in `testing/recorded`, seed 9401, in a release with 16 code units. P111 allows 32,768.

**Cause.** `heaptrack` found 11.2 MB at the peak. Of that, zstd had 2.8, two turns' ciphertext 1.7 and their blocks 0.5, and a hundred connections 4. Buffers grew by doubling, and a gateway touches all of one as it wipes it.
Each connection had two buffers to read into, since the request's head kept the first. And zstd's memory came on top of holes in the heap, which glibc had kept.

**Fix.** A gateway writes a large object's ciphertext after each block. A block's buffer, and that of an upload that resumes, have their exact size, and a spool is read 64 KiB at a time. A request's head is copied out of its buffer.
The heap's free pages are given back before a block is packed. Smaller tables for zstd were not tried, since they could cost bytes on the radio.

| That test's figure, for a test build under a load of over 100, KiB | Least | Median | Most |
|---|--:|--:|--:|
| Before | 10,656 | 11,376 | 12,592 |
| With the smaller buffers alone | 9,772 | 11,074 | 11,872 |
| With all | 8,464 | 9,240 | 10,612 |

Each row is twelve runs of the test's clients. The highest `RssAnon` that was sampled fell from 12,556 to 10,728.

**Test.** That one, unchanged. Without the fix, one of those twelve runs was over its limit. Seed 9401 was 180 KiB over, and was not run again with a release.

**Cost.** Four times as many writes for a gateway's large objects, and one `malloc_trim` for each block that it packs. Neither was timed.

**No bug: 155 MB and 130 threads.** Seed 9403 recorded that of a gateway. The recorder had noted its process, and then waited 8 s for `status`. Meanwhile the gateway was killed and started again,
so what it read in `/proc` was of whatever had that id by then. It now drops the figures of a process that has ended.

**Attacked.** A tester saved 493 objects by `put`, by the watcher, by S3 eight at a time, and by twelve slow S3 clients at a time, and 55 of them as uploads of one part. Their sizes lay around 64, 128, 192, 256, 320, 384, 512 and 1,024 KiB, with each size in the 140 bytes below 256 KiB, and some of them packed. The gateway was then killed. All 2,027 read back right. Memory was not measured.

**Attacked again.** With 100 S3 clients and a kill, all 353 confirmed objects were right, and the peak was 30,072 KiB.
