# brook2: a short log stands for a whole compressed day

**Who found it.** A model that tested the clients.

**How it showed.** Of a dry day's 288 rows none was printed, since today's log had seven like them.

**Cause.** `Heads::repeats_in` in `tail/packed.rs` lets one file stand for any number of stretches. Since the fix of lock13, undated stretches count if together they are all of the text.

**Fix.** Undated stretches count only if each is of another file. Otherwise their rows are printed, since a repeat is less bad than a loss.

**Test.** Its script in `testing/known/settled`, which failed before the fix.
