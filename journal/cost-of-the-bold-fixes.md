# What the bold fixes cost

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

## What was not measured

`rough-storm` makes no reads by name, so it gives no share of certain reads, and does not show whether such reads are refused.
No other workload was run, and no fix was measured by itself.
