# What the bold fixes cost

Status: a record of runs

Commit `3246982c` (before) and commit `340cbb0b` (after) took turns, three times, on a 32-core virtual machine that ran nothing else.
Each was run by its own lab, with no warm-up. The tables give the runs in order.

```sh
cargo build --release --locked -p blindmesh -p blindmesh-lab -p blindmesh-links
target/release/blindmesh-lab run testing/workloads/rough-storm.toml --links packet --quiet-spell 0s --report r.json
testing/drivers/figures.py r.json
```

## `rough-storm`

A third of the archives go dark in this workload. In every run five promises held, two were untested and none was broken.

| Figure | Before | After |
|---|---|---|
| Longest wait for three copies, s | 89.2, 91.4, 87.4 | 88.2, 89.0, 102.7 |
| Time until the mesh converged, s | 105.1, 105.3, 104.7 | 105.0, 103.4, 113.9 |
| p99 wait, s | 43.8, 44.2, 43.8 | 45.3, 45.1, 43.5 |
| p99 over floor | 1.241, 1.245, 1.234 | 1.271, 1.273, 1.230 |
| Link bytes | 1.183, 1.175, 1.173 | 1.170, 1.174, 1.172 |
| Reads | 198, 198, 198 | 198, 198, 198 |
| Median read, ms | 282, 263, 215 | 430, 291, 416 |
| p99 read, s | 8.3, 9.9, 4.7 | 11.0, 3.7, 6.6 |
| Slowest read, s | 8.4, 10.9, 11.7 | 15.9, 4.4, 8.5 |
| Reads refused | 0, 0, 0 | 0, 0, 0 |
| Saves refused | 0, 0, 0 | 0, 0, 0 |
| Objects never replicated | 0, 0, 0 | 0, 0, 0 |
| Peak memory of a gateway, MiB | 18.9, 19.0, 19.2 | 20.5, 20.6, 20.1 |
| Time the virtual processors waited for their host, s | 14, 15, 13 | 38, 8, 43 |

The median read and a gateway's memory were higher in every run after the fixes than in any run before. The ranges of the drain overlap.
The two runs with the slowest median read also waited longest for the host, so these runs do not show how much of that is due to the fixes.

## `churn`

The command was the same, with `churn.toml`. In every run five promises held, two were untested and none was broken.

| Figure | Before | After |
|---|---|---|
| Longest wait for three copies, s | 40.7, 37.4, 39.6 | 42.0, 42.0, 37.3 |
| Time until the mesh converged, s | 105.2, 107.3, 108.0 | 106.4, 109.2, 105.3 |
| p99 wait, s | 25.9, 27.2, 26.7 | 27.2, 27.2, 27.6 |
| p99 over floor | 1.112, 1.166, 1.134 | 1.158, 1.155, 1.168 |
| Link bytes | 1.180, 1.194, 1.172 | 1.193, 1.183, 1.164 |
| Reads | 769, 769, 769 | 769, 769, 769 |
| Median read, ms | 450, 790, 527 | 453, 662, 553 |
| p99 read, s | 7.8, 7.1, 8.1 | 13.2, 24.8, 10.4 |
| Slowest read, s | 26.7, 25.7, 31.7 | 37.4, 37.6, 29.8 |
| Reads refused | 0, 0, 0 | 0, 0, 0 |
| Saves refused | 0, 0, 0 | 0, 0, 0 |
| Objects never replicated | 0, 0, 0 | 0, 0, 0 |
| Peak memory of a gateway, MiB | 19.4, 19.8, 19.6 | 21.5, 21.8, 20.9 |
| Time the virtual processors waited for their host, s | 97, 55, 149 | 23, 1,109, 330 |

The p99 read and a gateway's memory were higher in every run after the fixes than in any run before. The ranges of the drain overlap.
A busy host disturbed the second and third runs after the fixes. But the first waited least of all six, and its p99 read was still 13.2 s. The cause was not looked for.

## What was not measured

Neither workload makes reads by name, so they give no share of certain reads, and do not show whether such reads are refused.
No other workload or later commit was run, and no fix was measured by itself.

## A later measurement: commit `4aff012f`

The sections above cover only the first measurement. Later, commit `3246982c` (before) and commit `4aff012f` (after) took turns on `rough-storm`,
three times, with the same commands and on a fresh 32-core virtual machine. In every run five promises held, two were untested and none was broken.

| Figure | Before | After |
|---|---|---|
| Longest wait for three copies, s | 87.5, 90.5, 93.7 | 88.8, 87.8, 89.8 |
| Time until the mesh converged, s | 102.9, 107.6, 105.4 | 105.6, 106.8, 106.3 |
| p99 wait, s | 44.6, 45.0, 47.9 | 44.2, 44.9, 45.4 |
| p99 over floor | 1.270, 1.274, 1.343 | 1.253, 1.269, 1.288 |
| Link bytes | 1.169, 1.183, 1.176 | 1.178, 1.186, 1.179 |
| Reads | 198, 198, 198 | 198, 198, 198 |
| Median read, ms | 368, 195, 239 | 228, 582, 883 |
| p99 read, s | 10.5, 9.5, 12.1 | 10.6, 10.9, 5.8 |
| Slowest read, s | 18.5, 13.7, 12.6 | 17.6, 19.9, 7.5 |
| Reads refused | 0, 0, 0 | 0, 0, 0 |
| Saves refused | 0, 0, 0 | 0, 0, 0 |
| Objects never replicated | 0, 0, 0 | 0, 0, 0 |
| Peak memory of a gateway, MiB | 19.3, 19.3, 19.2 | 20.7, 20.7, 21.1 |
| Peak memory of an analyst, MiB | 93.4, 93.8, 92.8 | 103.7, 101.8, 101.9 |
| Time the virtual processors waited for their host, s | 424, 38, 279 | 75, 48, 26 |

The memory of a gateway and of an analyst was higher in every run after the fixes than in any run before. The ranges of the drain overlap.
The median read was higher in two runs after the fixes than in any run before, and those two waited little for the host. The cause was not looked for.
A busy host disturbed the first and third runs before the fixes, which may flatter the later commit.

`churn` was not run on this commit, no read was by name, and no fix was measured by itself.

## The last measurement of `churn`: commit `f25d6a48`

Commit `3246982c` (before) and commit `f25d6a48` (after) took turns in the same way. In every run five promises held, two were untested and none was broken. In the later commit, an archive's threads share one heap.

| Figure | Before | After |
|---|---|---|
| Longest wait for three copies, s | 40.0, 40.4, 41.4 | 39.7, 37.1, 37.1 |
| Time until the mesh converged, s | 107.9, 106.2, 108.5 | 105.9, 105.7, 105.8 |
| p99 wait, s | 26.7, 26.7, 27.5 | 26.4, 26.8, 27.0 |
| p99 over floor | 1.132, 1.145, 1.164 | 1.118, 1.134, 1.138 |
| Link bytes | 1.165, 1.168, 1.173 | 1.187, 1.166, 1.179 |
| Reads; refused | 769; 0 each time | 769; 0 each time |
| Median read, ms | 549, 531, 641 | 509, 453, 541 |
| p99 read, s | 14.6, 7.2, 7.4 | 9.9, 11.4, 9.6 |
| Slowest read, s | 44.3, 21.3, 32.8 | 20.6, 39.1, 19.4 |
| Processor time for a copy, ms | 3.17, 3.12, 3.11 | 3.34, 3.24, 3.19 |
| Peak memory of a gateway, MiB | 20.0, 20.0, 20.0 | 22.2, 22.4, 21.9 |
| Peak memory of an archive, MiB | 67.5, 68.0, 73.4 | 63.6, 67.4, 65.0 |
| Peak memory of an analyst, MiB | 83.0, 85.5, 87.3 | 93.4, 92.2, 93.1 |
| Time the virtual processors waited for their host, s | 132, 14, 12 | 148, 25, 193 |

The drain is no slower, and the ranges of the reads overlap. A copy costs about 4% more processor time, and gateways and analysts take about a tenth more memory.

## The last measurement of `rough-storm`: commit `5d42ecbb`

That commit has the last change to the program. In every run five promises held, two were untested and none was broken.

| Figure | Before | After |
|---|---|---|
| Longest wait for three copies, s | 93.7, 89.6, 88.9 | 91.5, 90.1, 93.0 |
| Time until the mesh converged, s | 109.2, 105.7, 106.8 | 105.7, 105.2, 110.6 |
| p99 wait, s | 44.2, 43.6, 46.5 | 44.9, 43.4, 46.4 |
| Link bytes | 1.174, 1.173, 1.175 | 1.177, 1.170, 1.181 |
| Reads; refused | 198; 0 each time | 198; 0 each time |
| Median read, ms | 232, 224, 351 | 244, 224, 409 |
| p99 read, s | 5.4, 4.1, 11.7 | 6.9, 6.0, 14.7 |
| Slowest read, s | 17.2, 16.9, 17.9 | 8.1, 9.5, 20.5 |
| Peak memory of a gateway, MiB | 19.2, 19.0, 19.2 | 20.3, 21.2, 21.4 |
| Peak memory of an archive, MiB | 63.2, 64.4, 65.2 | 58.2, 59.3, 60.5 |
| Peak memory of an analyst, MiB | 94.6, 95.7, 93.5 | 101.4, 97.8, 102.2 |
| Time the virtual processors waited for their host, s | 18, 46, 425 | 12, 14, 1,154 |

A busy host disturbed the third run of each. The slower median reads of the earlier measurements did not come back in the other two, though their p99 was higher.
