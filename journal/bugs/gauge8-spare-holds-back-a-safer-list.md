# gauge8: one spare that had not started kept a mesh on its list of three

**Who found it.** A model that tested the newest fixes, on real processes. It is a regression from [dark7](dark7-list-with-nothing-to-spare.md).

**How it showed.** A mesh of three admitted two more, and one started. When one of the three died, nothing was announced, with four of five archives up.

**Cause.** The hand-over waited while the new list's reads could spare none, as if waiting were free. But a list of three spares none for writes.

**Not fixed.** One try was to go ahead if writes could spare more in the new list than in the old. It was undone, since it stopped reads and the drain where nothing had died: see [pool1](pool1-newcomer-that-has-just-gone.md) and [pool2](pool2-power-cut-beside-a-spare.md). The next try is to leave archives that have never run off the proposed list.

**Options.** The finder proposed to count running newcomers as sure. On paper that brings dark7 back: four archives, of which one has just died, admit two and start one.
The list of six then looks as if it could spare one, and has three sure archives where it needs four.

**Test.** Its script, which is expected to fail.

**Why the next try was not built.** This is by reading, and no code was tried.

- After the death it is too late. One sure archive of three makes a read certain, so the old list cannot be retired without the dead one, which could come back and answer alone.
- Before the death, the list of five is no good while the spare is off. Two restarts leave two sure and four steady, where it needs three or five. That is pool2. Nobody can prove that the spare has never run.
- So only the list of the four that run will do. But a vote names a list by a roster's heads, and there is such a roster only if the spare was admitted last. A vote that left archives out could not be checked by earlier builds, which could then follow no later list. That needs a new version of the protocol.
