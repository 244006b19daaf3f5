# The state of the tests

Status: a record of runs

What the long and repeated runs had shown by `015043e9`, and what they allow for. This stood among the known limits until the manual was shortened.

**[The test of every feature together](../testing/together/README.md) failed 5 of seeds 0 to 2,001** at `ec75940`. None gave a wrong byte or an older version.
In four the model was wrong: it did not know that a new or wiped laptop must write off a loss again. That is corrected, and the 2,000 have not been repeated. The fifth, seed 1587,
was a false `below_three` (H29), and passed once at each of `ac8e9f5` and `74d1da8`. [Later runs](runs-of-the-checks.md) had two seeds that failed with W12, which is fixed.

That test cuts no power, has no lying archive, and only its gateways write.

Each of 358 fault tests ran 100 times at `3465152`. Four failed, and [their causes](flaky-convergence.md#the-fourth-hundred) are mended, but the hundred have not been repeated.
The 69 tests on real processes that were added or changed just after `73729c0` ran 20 times each, under a load of 70 to 180. One run failed, since another process took its port, and that is mended. The last few tests have not been repeated.
The 45 tests on real processes that were added since `a3d81bf`, or had just failed, ran at least 20 times each at `c30496d`, on a busy machine. None failed.
The ending of `keys_stuck`, once another admin has made the keys, was seen by hand, and has no test.
In the recorded check, a node twice logged damage after a plain power cut. Nothing was lost. [Two causes of that](bugs/H31-power-cut-passed-for-damage.md) are mended, but nothing shows that they were these.

**The lab's `chaos` broke a promise at `c30496d`, and that has not been traced.** After two of its faults, repair stood still for the lab's 60 s with one and two copies left to make. In the end all archives agreed, and nothing replicated was lost.
The host was so overloaded that a save took 33 s, which may be the cause. It was played once more in full, after the last fixes, on stream links and a quieter host, and every promise held. That does not explain the first run. [Scarce objects could then wait behind safe ones](scarcest-first.md), which may have been the cause. `rough-storm` held, on stream links. `storm` and `dark-third` have not been played in full at that commit.
On the same overloaded host `revocation` was stopped after a quarter of an hour, still converging. It held in three runs on a quiet one, and once after the last fixes.

At `c30496d` the simulator ran 120,000 histories of thefts, and 1,000 or 2,000 new seeds in each of its other modes. One failed, with [H123](bugs/H123-rotten-rewrap-is-not-fetched-again.md), which is now mended. At `b7fa432` it ran 100,000 more of thefts, and 1,000 in each other mode, and none failed. But for thefts, that is far short of 100,000 for each.

The scripts of the known issues were played over 30 times, at `cfcef48` and `9f8e676`, on a busy machine. One hung once, which was [A22](bugs/A22-archives-that-hang-up-hold-a-gateway.md). Most tests that were added since `60e0af6` ran 20 or 30 times each.

Allowances that the tests make:

- `scripts/repeat-fault-tests.py` does not run many copies of its two hungriest tests at once. Twelve of
  `thousands_who_upload_at_once_take_bounded_memory_and_are_all_served` use up a kernel's memory for TCP, and then all fail.

## A planted bug that was caught by luck

The simulator must catch the planted bug `read-without-missed-runs` within 1,000 seeds. After unrelated changes to the engine its first catch moved to seed 1,090, and the test failed every time.
The bug shows only if a reader hears a head and then cannot fetch its batches, and random faults rarely fell just so.

To allow more seeds would have passed, until the next change moved it again. Each history of reads now ends with a read whose replies are all lost. The bug is then caught in 4 seeds of 30.
Without the bug, 300 such histories and 100 with shares all passed.
