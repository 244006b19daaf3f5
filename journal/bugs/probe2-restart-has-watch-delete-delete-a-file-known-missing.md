# probe2: `watch-delete` deleted a file that it was keeping as missing

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** Two archives were wiped and the third was off. The gateway kept the logger's file, restarted with no link, and deleted it.

**Cause.** What was missing was kept only in memory.

**Fix.** It is in the record. An archive that cannot tell ends none of it, and a dark archive's old list no longer counts as a copy. A save of the record that fails is tried again with each commit.

**Cost.** One write of the record whenever what is missing changes. Files whose only holders are dark are not deleted meanwhile.

**Test.** Its settled script, and `a_kill_does_not_forget_that_a_write_is_missing` in `crates/sync/src/publisher/tests/proofs.rs`.
