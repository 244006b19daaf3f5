# The checks run in lanes

Status: current

## The problem

`scripts/test.sh` took 45 to 50 minutes on 32 cores. Its steps ran one after another, and the Rust tests, eight at a time, used four cores on average. Most of them start a mesh and wait for it.

## The options

| | |
|---|---|
| Faster clocks in the tests that only wait | It would tighten the deadlines of fault tests, so we did not. |
| Fewer seeds, or a quick mode | That loses checks. |
| 32 Rust tests beside 32 scripts | An earlier trial took 18 minutes on 22 busy cores, at a load of over 100, and one settled script failed. |
| Lanes, with three quarters of the cores for each of the two long ones | We began so. That is 24 Rust tests, 24 scripts, 24 planted tests, nine short lanes and the planted build at once, and [tests with deadlines missed them](tests-that-fail-now-and-then.md). |
| **Build first, then half of the cores for each long lane** | Chosen, for being steady. Beside other builds, on a host that withheld a quarter or more of the cores, it took 27 minutes, and no script's set-up was tried again by chance. The row above took 38 under a greater load. We have timed neither on a quiet machine. |

The lints have a target folder of their own and no optimisation, so they wait for no build. nextest is given the list of programs that were built, and so does not wait while cargo
builds the planted ones. The simulations run meanwhile. No real mesh starts until that build has ended, since six tests of real meshes each held a place for up to 13 minutes while they waited for it.
Simulations, models and lints have no deadlines, so they run at a lower priority. The short lanes take turns in two. The two longest tests were loops over planted holes, each on one thread, and now each hole has a test of its own.
With fewer than 16 cores the lanes run in turn, with as many jobs as before.

## What we got wrong

- **A whole run beside eight other builds proves nothing.** On 16 shared cores the build alone took 1,537 s. The load then passed 340, and 34 tests ended in three minutes, so we stopped it.
- **Lints for each branch are not enough for a merge.** Two branches that each passed did not compile together, and the first whole run after eight merges had 22 failing Rust tests and 9 failing scripts.
- `unshare` ignores SIGTERM, so an interrupted run left its scripts behind. Each lane is now killed three seconds later.
