# tide3: a fork's other side passed for a delta's base

**How it showed.** A model that tested confirming put a card back from an image, and rotted a later file on every archive. `put --wait` confirmed a delta of it, which nobody could read.

**Cause.** `WantBases` and `ReadBase` named only a position, and the archive read back the old card's batch there.

**Fix.** Both also give the first four bytes of the batch's id, from the gateway's own copy. If no archive can read that batch, the delta is an orphan, `put --wait` fails, and the file goes whole the next time.

**Cost.** Five bytes a base. Archives still mend by position, so they do not fetch the gateway's good copy across a fork. An archive of an earlier release ignores the id.

**Test.** Its script.
