# Noticing that something got slower

Status: current

**The problem.** Between two commits `flood` lost a fifth, `overload` two fifths, and every 96th `put --wait` came to take 30 s.
Nothing told of it. The tests hold no speed limits, on purpose, and the whole set of workloads takes hours.

## The options

| | |
|---|---|
| Keep figures, and compare with those | Not built. Two machines of one kind gave 0.88 and 1.44 s for the same program on the same workload. |
| Three runs each, and a threshold | Not built. Against itself, one commit's medians differed by 59% for `get` of a small file, and threefold for a large one. |
| Six runs each, always | Twice the time, nearly all of it spent on figures that are plainly the same. |
| **Three rounds, and up to three more for a case in which something looks worse** | Chosen. |

A figure is worse if its median has grown by more than a tolerance, and at most one of the 36 pairs of runs points the other way.
The tolerance is a tenth for times, and a hundredth for bytes. Noise alone separates the runs like that once in 462 times, so with
28 figures a false alarm should come in fewer than one comparison in sixteen, and the tolerance makes it rarer still.
The two commits take turns at going first. Each is measured by its own lab, since a lab reads its own commit's disks.

## The proof

`testing/drivers/compare_commits.py`, once each, on 8-core virtual machines that ran nothing else. Medians.

| | `bdbcb7d` | `294150e` | |
|---|---|---|---|
| `flood`: p99 wait, s | 0.58 | 0.88 | worse |
| Converged; listed, s | 2.0; 1.4 | 2.7; 2.2 | worse |
| CPU a copy, µs | 1.90 | 2.37 | worse |
| MiB of a gateway; an archive; an analyst | 26; 30; 86 | 29; 35; 119 | worse |
| `overload`: p99 wait, s; worst gateway | 10.6; 6.3 | 13.1; 8.5 | worse |
| `put --wait` in a loop, ms | 8 | 311 | worse |
| The other 18 figures | | | no worse |

`294150e` against itself: nothing was worse. The two took 21 and 18.5 minutes. Six or seven of those went to the puts of 30 s, so
that loop is now bounded by time, and not by count.
With that, two later commits took 19.6 minutes, on a machine that had about three times as much other work as cores.

## What it misses

- **The short `revocation` did not show** that live writes during a rewrap had got slower. They wait for a disk that 460 processes
  share ([short of processors](short-of-processors.md)), and a fleet of 107 does not fill it.
- A figure as noisy as the `get` of a large file has to get several times worse before it is noticed.
- It plays stream links unless it is told otherwise, so it applies no loss.
- A figure that grows by less than its tolerance each time is noticed only against an older commit. Compare with the last release too.
