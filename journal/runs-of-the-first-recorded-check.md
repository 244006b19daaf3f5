# Runs of the first recorded check

Status: a record of runs

These are the early runs of `testing/promises`, which had 31 checks and played a whole fleet through the command line alone.
[The recorded check](../testing/recorded/README.md) has since [taken its place](one-fleet-and-one-judge.md).

## Runs before the list was made

Each seed was new, and ran once, on a busy machine. Those at full size had eight cores and 90 s of faults, and the smaller ones shared their cores and had 60 s.
`f4fc76d` has the last fixes, and was built without link-time optimisation.

| | Seed 420 | Seeds 421 to 423 | Seed 401 | Seed 402 | Seed 415 | Seeds 411 to 414 |
|---|--:|--:|--:|--:|--:|--:|
| Commit | `f4fc76d` | `f4fc76d` | `ec75940` | `ec75940` | `ec75940` | `ec75940` |
| Gateways; archives; analysts | 420; 30; 8 | 24; 6; 4 | 420; 30; 8 | 420; 30; 8 | 100; 12; 5 | 24; 5 or 6; 4 |
| Objects saved | 19,444 | 8,494 | 18,081 | 19,013 | 4,197 | 12,684 |
| Reported replicated, none of them lost | 18,740 | 7,681 | 17,490 | 18,806 | 4,113 | 11,697 |
| Never replicated, and gone with a wiped, rolled-back, rotting or removed producer | 697 | 802 | 511 | 205 | 81 | 883 |
| Of those, lost to rot and reported | 46 | 8 | 32 | 34 | 6 | 8 |
| That had to be closed to a removed laptop | 3,222 | 1,351 | 2,206 | 3,372 | 714 | 2,600 |
| `get`; those that gave bytes | 3,057; 2,322 | 840; 538 | 2,933; 2,169 | 2,853; 2,166 | 719; 562 | 1,129; 730 |
| Reads of watched files; listings | 1,114; 272 | 1,024; 158 | 1,254; 238 | 1,140; 239 | 323; 73 | 1,161; 227 |
| Answers that were out of date, each saying that three or more archives were dark | 6 | 1 | 17 | 6 | 10 | 4 |
| Kills; power cuts, besides that of all archives | 105; 86 | 53; 42 | 108; 81 | 97; 82 | 30; 26 | 79; 62 |
| Pauses; cuts and partitions | 45; 44 | 22; 48 | 51; 75 | 57; 59 | 18; 23 | 27; 58 |
| Wipes; rollbacks | 48; 53 | 22; 28 | 49; 44 | 54; 46 | 11; 11 | 38; 21 |
| Rot on archives; on gateways | 8; 88 | 34; 46 | 13; 98 | 11; 85 | 10; 18 | 31; 63 |
| Throttled lines; starved nodes | 61; 57 | 39; 22 | 57; 63 | 53; 68 | 13; 18 | 37; 42 |
| Full disks; restarts with another clock | 48; 39 | 30; 20 | 44; 64 | 36; 48 | 15; 12 | 41; 32 |
| **Breaches** of the 31 checks | **0** | **0** | **0** | **0** | **0** | **0** |

A seed fixes the driver's choices, and not how they interleave, so a rare fault can escape any number of runs. At full size three or more archives are often
dark, and a read that says so may be out of date. The smaller runs therefore test freshness better.

## Earlier runs

| Commits | Runs (of 458 machines) | What they found |
|---|---|---|
| `140c178`, `5a4597f` | 13 (1) | Seed 319: an admin whose disk was full when it had to make a key kept the alert `keys_stuck` after another admin had made one. No data or answer was affected. That is mended: staged by hand, the alert stays at `ec75940` and ends at `f4fc76d`. |
| `2c265fa` to `a38d6b3`, without packet links or the faults that `--mild` leaves out | 16 (4) | A wiped gateway's new version lost to its old one, with a warning. That is [mended](lives.md). `get -r` said that no name matched while three archives were dark, and now exits 3. A gateway's alert can outlast its cause elsewhere until its next sync, which the judge then allowed. |
| `7935704`, the first release, with 19 checks | 4 (4) | Nothing. |
| Before that | 7 | In a partition, an analyst said "not found" of objects that were replicated on the other side. That is mended. |

The check has itself been wrong five times, and was corrected. It crashed on a new reader. It allowed no alert to outlast its cause. It removed an archive without `--force`, which was rightly refused.
It wanted a renamed file's last rows under the old name too. And it wanted `disk_full` within milliseconds of a refused save, which no page promises.

**The judge can fail.** `test_every_check_can_fail` falsifies a record once for each check. On an earlier build
with planted bugs, the small run caught `skip-fsync`, `count-holder-twice`, `skip-reseal`, `plaintext-on-disk`,
`garble-plaintext` and `never-dark`. It missed `receipt-before-fsync`, whose window is about one fsync long;
the simulator catches that (`testing/sim/tests/planted.rs`).
