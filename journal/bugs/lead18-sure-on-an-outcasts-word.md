# lead18: an archive stayed sure on the word of one that was forced out

**Who found it.** A model that followed up other testers' leads, on real processes.

**How it showed.** A restored archive first reached only one that had been forced out alive. A later `get` was old, with no warning.

**Cause.** Its read was certain in the old list, and it stayed sure in the new.

**Fix.** An archive is sure only for the lists in which it read, or whose hand-over it has since seen. See [the design](../proof-for-one-list.md).

**Cost.** An archive that misses a hand-over reads once more.

**Test.** The simulator with `--lists`, which failed before the fix. `sure-in-any-list` plants the bug again.
