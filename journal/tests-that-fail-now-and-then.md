# Tests that failed now and then

Status: current

## The problem

A commit passed every check, and then failed them on the same machine. Only the end of the output was kept. That had three tests' names, one message, and no word of which scripts had failed.
So `scripts/test.sh` now ends with each failure and its cause, in under 60 lines. We then repeated each test on a busy machine.

## What they had found

| Test | How often | Cause | Cure |
|---|---|---|---|
| A gateway sends again only what no live archive has | 4 of 22 runs | **The product.** An archive asked for a gateway's last copy only once its refill from the others had ended. The copy is offered for four seconds, so a longer refill proved it lost, and `sync` exited with 3. | That copy is asked for first. 30 of 30 runs then passed. |
| A crowd of logs that begin again | Once | **The product.** New files get deleted files' inodes. Each look woke those cursors again, for every file in memory, so up to 3,072 were awake. Other processes' files decided which inode went where. | Only a new file wakes one, so at most 2,048 are. A new test fixes the order of the inodes, and fails without that. |
| An analyst's memory | 1 of 2 runs | **The test, and the heap.** The short file filled only half of a bounded cache, and the cache's tables left holes. The heap grew from 25 to 45 MiB until 166,000 parts had been read, and then stayed there for 430,000 more. | The tables are reused, and the short file fills both. Four runs then rose by 1 to 9 MiB of the 16. The rest of that noise was glibc's moving threshold for large blocks, which the test now fixes: three replays rose by 3 to 5. |
| `W102` | 2 of 2 runs | **The list.** The script was settled, though its bug was never fixed. It passed when no save fell between two openings. | It is a known issue again, and its script puts a save there. |
| `tide13` | 5 of 15 set-ups | **The script.** Four times it wrote before an archive had heard of the stand-in, and once a fourth copy was made. Three tries of that fail in one run of 27. | It waits for the stand-in. |
| `bank7`, `brook7`, `brook15`, `brook17`, `left26` | Two tries of three, each | **The scripts.** A set-up gave `sync` 60 s, and packing took most of that. | They wait for up to 300 s. Their verdicts are the same. |

None of these changes adds a message or a byte on the radio. A last copy leaves earlier, and no longer follows a false account of its loss.

## What we got wrong

- We first blamed the failure of repair on an archive that had started late. Twelve runs with a late archive all passed. The gateway's log showed that it had been asked for nothing.
- To fix the order of inodes, we first moved the files away and back. The watcher rightly took them for the same files, and that test passed without the fix.
- A longer short file alone was not enough for the test of memory: the peak still rose by 5 to 11 MiB.
- We tried again to refuse the query of `W102`, this time by the place in the user's code that began it. A loop that leaves each result open has the same place, and was refused too.

## What is left

An archive still gave up on a last copy if one request to another archive, for the same gateway, took over four seconds (`refill1`). That is since mended. A last copy waits for no turn, and an archive that has not asked for one says that it cannot tell.
