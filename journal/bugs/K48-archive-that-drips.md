# K48: an archive that drips holds up some reads

**Who found it.** A model that [attacked the protocol](../attack.md), by reading. Another reproduced it on real processes.

**How it showed.** One archive of four answered the roll call, and then sent 8 kB a second of a long frame in place of a reply. A `get` of an unknown id had not ended after a minute.
A liar that leaves the roll call unanswered is never asked, so a first attempt showed nothing.

**Cause.** A read waits for an answer while its bytes arrive, up to a frame for each page of it.

**Fix.** Whatever a read asks of one archive alone has 20 s, and a second more for each 32 KiB of true batches that such archives hand over meanwhile. One that misses that is skipped for two minutes, so the read's later steps do not wait again.
One that talks, and leaves a question about its own claim unanswered for two seconds, is skipped for ten.

**Not built.** One deadline for a whole read would fail a read from a slow bucket, which may rightly take an hour. So there is none while fewer than three archives are in reach, or the laptop's own line is slow, since nobody can then be blamed.

**Test.** Its script in `testing/known/settled`.

**Expected to fail.** [A script](../../testing/known/bugs/K48_archive_that_drips_holds_up_a_read_while_few_are_in_reach.py) shows the read that has no deadline while only two archives are in reach.
