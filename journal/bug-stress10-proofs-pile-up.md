# stress10: a gateway's memory grew with the backlog that it drained

**How it showed.** A model that tested under stress drained a million small objects over a fast link. The gateway passed its bound of 32 MiB.

**Cause.** The outbox keeps the id of each replicated object until it has let go of that. Letting go waits for the store's copy to be durable, and reads the log again, and nothing kept the sending from running ahead of it.

**Fix.** No more is cut while 32,768 landed objects wait to be let go (`Landed::is_far_ahead`).

**Measured.** In one run of the script, the release build's peak went from 15 to 37 MiB before the fix. With a bound of 65,536, a debug build's went from 20 to 31. With 32,768, and other changes merged, it went from 22 to 30.

**Cost.** A drain of very many small objects goes no faster than the card can clear them.

**Test.** Its script. The bound is for a release, so a debug build, which begins 5 to 7 MiB higher, is allowed 36 MiB. With the bug it took 42.

**What that left (stress34, not fixed).** Over a link that hangs, a backlog splits into ranges, and the bound counts only the first. Ids that land in the others wait for the cursor, and a million objects took 42 to 49 MiB.
One try had the outbox read its log after each 8,192 such objects, and keep their positions in place of their ids. Its drain of a million had not ended after ten minutes, on a machine at a load of 150. We did not find out which was to blame, and took it out.
