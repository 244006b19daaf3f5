# lim15: power cuts make a gateway stand by

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Three power cuts in a row make a sound gateway stand by, and its watched folder is not scanned meanwhile. It takes an ordinary fault.

**What it breaks.** P58.

**The first idea.** Count only starts within one boot.

**Cause.** The launcher counts each start of a proved program, and only a minute of running, or a clean stop, clears the count. It cannot see how a start ended, since it has replaced itself with the program.

**Fix.** The program now notes the kernel's id of the boot as it starts. If the last start was in another boot, and did not end in an error or a panic, the program sets the count back to one. [The design](../trials-and-standbys.md#telling-a-power-cut-from-a-crash) has the options. It works under the launcher of `2e17df333`, so it needs no visit.

**Cost.** Each start makes two small writes, with no flush. A program that a signal ends, and that is only ever started once in a boot, no longer leads to a standby. The package's service restarts it within the boot.

**Tests.** `testing/known/settled/lim15_*.py` changes the boot's id between five kills, and with `--same-boot` demands a standby. `only_starts_that_the_power_has_ended_are_excused` has the rule.
