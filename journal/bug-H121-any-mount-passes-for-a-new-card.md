# H121: before Linux 6.8, any mount passes for a new card

**This bug is open.**

**How it showed.** A tester who attacked the last fix of [W71](bug-W71-card-swapped-between-looks.md) found it, on real processes, with a filter that stands in for such a kernel. A logger on a card deleted its file, and made it again six seconds later.
Something else was mounted in between. `get` gave the right bytes, and warned of a conflict.

**Cause.** That fix takes any change in the table of mounts for a new card, since such a kernel does not say which mount changed. The watcher then forgets which files it saw go.

**Why it is not fixed.** No other fix has been tried. W71's is kept, since its bug dropped rows in silence.

**Meanwhile** an admin ends the warning with `settle`.

**Test.** Its script in `testing/known`.
