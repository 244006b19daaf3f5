# left18: `verify` passes a sector of zeros after a lost index

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K20](bug-K20-verify-passes-damage.md).

**How it showed.** It said "Intact" of a key log that had lost notes of a rewrap.

**Cause.** A start takes a gap with a sector of zeros for a torn write.

**Not fixed.** Nothing but the index says how much of the log was flushed. A later entry could say so too, and that was designed and not built.
An empty erased record could mean "all before me is flushed", and older readers would pass over it. If it went ahead of the next append it would cost no fsync, but the last commit of each log would stay in doubt, and a rewrap's notes often are that.
So it must follow each commit that has keys, which is one more fsync for each, and a new way to meet a full disk. `read_key_log` would also have to look ahead of a gap, across its steps.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
