# W182: a laptop's `sync` exited with 0 though its link went before it had what was pinned

**How it showed.** A tester of clients found it. The archives were killed while `sync` fetched a pinned file. It printed the `pins_behind` alert, and exited with 0. With no link the name then read as its older version, with a warning. That breaks P4 and P45.

**Cause.** The keeper leaves it to whoever asked to find out what is still owed. `pin` did so, and `sync` did not.

**Fix.** `sync` tries again what was missed, for as long as blocks come. It exits with 3 if some is left, and none of the archives can be asked, or three cannot (`Pins::fetch_missed`).

It is less strict than `pin`. If all but two archives are in reach, and a whole further round brings nothing, `sync` still exits with 0, and prints the alert. That is so for a batch that has no copy in reach, or no key yet, which would otherwise fail every sync, perhaps for good.
It can also be so just after the archives have restarted, before they serve reads.

**Test.** `a_sync_whose_archives_go_before_it_has_what_is_pinned_does_not_succeed`. Without the fix its `sync` succeeds. The script that showed it finds all well.

**Cost.** While a pinned batch cannot be had, each `sync` tries it once more.

**Attacked.** It exits 3 when the archives are killed, frozen or cut off, and on a full disk, and finishes the fetch after quick restarts. With all three holders dead and two others in reach, it still exited 0. That is mended, and `nor_does_one_that_reaches_only_archives_without_it` fails without it.

**It came back.** That test later failed once, with two killed holders unheard since the laptop started. `sync` counted as dark only the archives that could not be asked. A dead one can be `Reach::Detour`, since another archive might reach it, and that counts as able to be asked. `pin` counted only those that send their have-lists as heard. Both now use `heard_if_enough`. That was not the whole cause: with it, the test still failed once in ten runs at once.

**The rest of the cause.** On a busy host the test failed in 5 runs of 30, ten at once. In the four whose output was read, the laptop had received only 7 to 9 kB. It knew of the file from a holder's word, and the holders died before the batch itself came. A batch is owed only once it has arrived, so nothing was missed, and `sync` exited 0 beside its own line "reads not certain". Both earlier fixes had looked only at what is owed, which was the wrong guess.

| Option | Verdict |
|---|---|
| Have the test wait until the batch is on the laptop. | It would hide a real wrong answer. |
| Fail only if a head shows a batch that is not here. | Not run. It leaves out a laptop that never heard the head, which is no better off. |
| Fail on any doubt that may hide something, as `pin` does. | Not run. A loss or a missing key would then fail every sync, perhaps for good. |
| With three or more archives unheard, fail if a pinned prefix's read is uncertain, or lacks an announced batch (`expect_listed`). | Chosen. The unchanged test passed in 100 runs of 100, ten at once, on the same busy host. |

A mesh with a third of its archives dark still has certain reads, so its laptops' syncs still succeed. They pay for one check of each pinned prefix.
