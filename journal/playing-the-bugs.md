# Playing a script for every open bug

Status: replaced in part by [checks in lanes](checks-in-lanes.md), for how the scripts are run beside the other tests

**The problem.** At `3246982c` the README named eight open bugs by id, and ten scripts showed them. Models that tested the system, and read its own record, then counted 281. Most came with a script.
But those scripts were written to show a bug once, and not to guard every commit. Most pause for a second to let the watcher look, or slow a link, or wait out a deadline.
Among 240 scripts, one chance in a thousand of a false failure in each would refuse a fifth of all good commits.

## Options

| Option | Why it won or lost |
|---|---|
| Rewrite each on `outcome.py`, so that it waits for conditions. | This gives the best tests. But it is slow work, can lose the trigger, and is wasted on a bug that soon gets a deterministic test with its fix. It was not tried. |
| Play them all strictly. | In the second full pass, `stress1` and `stress10` found all well on the unfixed program. That alone would have failed the run. |
| Play a script again if it fails. | To run a test until it passes hides the rare faults that matter most. |
| **Keep the scripts as they are, and let each say whether it is a race.** | This was chosen. A race that misses, or cannot set up, is printed and skipped. |

A script is `steady` only if it was read, found to rest on no pause or chance, and then repeated on two crowded cores. Any script with a pause, a shaped link or a false clock was called a race without a closer look, and so is a new one.
The price is that a race can go stale, or its bug be fixed, with nothing but a line in the log to say so. A script in `settled/` that shows its bug still fails, race or not, since otherwise it would guard nothing.

## What the runs showed

All were on the debug program of `3246982c`, on 32 cores with a load of about 100 from other work.

- One form of each of 260 scripts took 5,984 s in all, which was eleven minutes on eleven jobs. They mostly wait, so they are played beside the other tests in Python, with the longest first.
- Thirty scripts that were judged steady showed their bugs in each of three more passes, on two cores.
- All 246 plays with `--control` found all well.
- The guess that so busy a machine would break many scripts was wrong. None failed to set up for want of time. So `race` is a cautious label.
- Six are `heavy`, and are played only on request. `core5` took 536 s, `stress5` took 343 s, and `stress4` took 721 s. `stress2` starts 130 nodes, `stress6` takes 155 s of processor, and `H18` boots a gateway 2,064 times.

## What was changed in the scripts

They were formatted, and lost their references to a list of promises that is not in this repository. Two modules drew ports at random, and could give one to two archives, so they now count.
One took a killed node's old socket for a started node, and now connects to it. `W01` was moved to `outcome.py`, and its link made three times as fast. It showed in two runs of ten before that, and has not shown in the two runs since.

The scripts of `A12`, `H18`, `H35`, `H77`, `H90`, `T30`, `W34` and `W130` had been deleted although their bugs were not wholly fixed. They came back from the history, and all eight still show.
`W130` now asks for a refusal, and not only for another warning. `H77` now goes by what is replicated, since three of six archives can no longer announce a write.

The earlier releases are built once, in one target folder so that they share their dependencies, and kept in the user's cache. `scripts/test.sh` does that at the lowest priority, while the other tests run. On that busy machine the five took 72 minutes of processor.
