# left18: `verify` passes a sector of zeros after a lost index

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K20](K20-verify-passes-damage.md).

**How it showed.** It said "Intact" of a key log that had lost notes of a rewrap.

**Cause.** A start takes a gap with a sector of zeros for a torn write.

**Fix.** Nothing but the index says how much of a log was flushed. So a new index notes how long each key log was, and any gap below that counts as damage, once.
A gap that an earlier start excused has been overwritten with a sound, empty record by then.

**Cost.** If a power cut tears a key log and loses the index too, or once tore a capsule, one `verify` exits 3 though nothing confirmed is gone.

**Also weighed.** A record that means "all before me is flushed" would be exact. It must follow each commit that has keys, which is one more fsync for each, and a new way to meet a full disk.

**Test.** Its script in `testing/known/settled`.
