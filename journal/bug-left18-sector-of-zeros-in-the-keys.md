# left18: `verify` passes a sector of zeros after a lost index

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K20](bug-K20-verify-passes-damage.md).

**How it showed.** It said "Intact" of a key log that had lost notes of a rewrap.

**Cause.** A start takes a gap with a sector of zeros for a torn write.

**Not fixed.** Nothing but the index says how much of the log was flushed. A later entry could say so too.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
