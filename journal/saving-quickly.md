# Saving a large file on a gateway

Status: current

**The problem.** `put` of 30 MB of CSV took 16 times as long as `zstd -3`, and of 500 MB of random bytes 7.5 times as long as `dd`. The goals were 4 and 3, with no larger output.

**Both goals are missed.** These are seconds by `experiments/saving/put.py`, for `412e7ab7` and `19067a5a` in turn, on 32 quiet cores, built for release with no LTO. Each is the median of three, and the worst.

| | Before | After | Times the yardstick | Bytes in the outbox |
|---|--:|--:|--:|--:|
| CSV, with the node stopped | 4.27, 4.35 | 1.02, 1.29 | 5.4 of `zstd -3`, at 0.19 s | 1,585,933, and now 5 more |
| CSV, with it running | 4.00, 4.13 | 3.03, 3.08 | 16 | The same |
| Random bytes, stopped | 2.57, 2.81 | 1.93, 1.98 | 7.7 of `dd`, at 0.25 s | 500,636,287, and now 5 more |
| Random bytes, running | 2.41, 2.50 | 2.41, 2.55 | 9.6 | The same |
| 55 pictures of gauges, running | 6.71, 6.94 | 3.48, 3.83 | | 9,100,993, and now 7,009,075 |
| 8 of the PhenoCam's, running | 0.18, 0.25 | 1.23, 1.28 | | 3,036,426, and now 2,450,715 |

The old program took 22 and 10 times its yardsticks there, with the node stopped. The 5 bytes come with random bytes too, so they are not the packer's.

## Rows

A report had put 64% of the time in the search for each block's model, and advised trying the last block's model first. Our profile was flat: no function had more than 18%, and that was unpacking, which is the check.
The check, the coder, the scan and the trial of zstd are about four times `zstd -3` by themselves. So one thread cannot meet the goal with any search, and we kept the search, and so the bytes.

These are MB/s of processor time, on one core of a very busy host, where the first row varied by a fifth from run to run.

| | The 4 columns of the goal | Schwingbach | TOA5 | USGS, JSON | A LiDAR gauge |
|---|--:|--:|--:|--:|--:|
| Before, in two runs | 12.6, 10.3 | 9.4, 8.3 | 6.8, 6.1 | 22, 23 | 9.4, 7.8 |
| The regression works out only the sums of the inputs that it chooses | 12.4 | 10.1 | 10.4 | 23 | 11.1 |
| And most numbers skip hashing, wide division and calls to compare one byte | 16.4 | 11.8 | 11.3 | 38 | 11.8 |

Each packed to the same size as before, but for TOA5, which gained 12 bytes in 389,885, since sums are now rounded in another order. Many small TOA5 files stayed at 2 MB/s.

**Three blocks at once.** A running gateway has four threads and 32 MiB, and needs them for the network, so it still packs one block at a time. A command that only saves never goes online, and uses all three threads of the pool.
Beside its code, that took 7 to 14 MiB where one block at a time took 4 to 7. The most was for a table of single digits.
We also thought of packing in the command, on every core, and having the node check the result. That would help a running node too. But it needs new frames on the local socket, and does nothing for a watched folder, which is how most data comes. It was not built.
A quarter of the time in the node is the kernel's, mostly for fresh pages: a gateway gives back and wipes each large buffer, on purpose.

## Random bytes

Each byte is hashed five times: twice by the command, to see that the file did not change; once for its tag; once for the id; and once more as it is read back from the disk for its tree. It is also encrypted, and crosses a socket.
The command's second reading, the tree and the sync all come after the last byte, in turn. Each of those guards a promise, so none went. The one change is that a command writes in pieces of 512 KiB, and not 128, which wakes a thread a quarter as often.
What is left to try is to encrypt on the spare threads, and to have the disk begin writing before the sync.
