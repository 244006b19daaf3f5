# K48: an archive that drips holds up some reads

**Who found it.** A model that [attacked the protocol](attack.md), by reading. Another reproduced it on real processes.

**How it showed.** One archive of four answered the roll call, and then sent 8 kB a second of a long frame in place of a reply. A `get` of an unknown id had not ended after a minute.
A liar that leaves the roll call unanswered is never asked, so a first attempt showed nothing.

**Cause.** A read waits for an answer while its bytes arrive, up to a frame for each page of it.

**Not fixed.** Each read needs one deadline, or to go on without an archive once the others have answered.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
