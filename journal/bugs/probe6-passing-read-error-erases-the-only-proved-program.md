# probe6: passing read error erases the only proved program

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** The only intact copy of the proved program is erased, and the gateway falls back to the installed one.

**What it takes.** Slot B has rotted, and slot A gives a passing `EIO` as a trial begins.

**What it breaks.** P151, Q31.

**Cause, from reading that commit.** `crates/upgrade/src/slots.rs:126`.

**The first idea.** Touch no labelled slot after a read error.

**Fix.** A read of a slot now has three answers: intact, certainly not, and unread. A trial takes a slot only if that certainly has no proved program, or if the other has just been read and is as new. A label that cannot be read stops the trial from beginning, and the daily mending replaces one that stays so. A trial whose own label gives a read error no longer says that it was withdrawn.

**Cost.** A gateway whose two proved copies both give read errors takes no release until one reads again. Beginning a trial hashes both slots.

**Tests.** `testing/known/settled/probe6_*.py`. `reads_that_fail_for_a_while_as_a_trial_begins_cost_no_proved_program` tries every reachable state of the slots, with each program rotten and each set of files unreadable.
