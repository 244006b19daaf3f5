# K30: one archive keeps a removal from a gateway

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** One archive that cuts a running gateway off has it publish to a removed laptop.

**Cause.** A running gateway that reached only one archive in the end published on that one's roster. And a connection's check of the roster never ended.

**Fix.** [A check grows old](../a-check-grows-old.md), so the leak lasts at most 90 s.

**Test.** `K30` in `testing/known/settled`.

**Expected to fail.** [A script](../../testing/known/bugs/K30_one_archive_hides_a_removal_for_a_while.py) shows the leak within those 90 s.
