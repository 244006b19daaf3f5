# stress10: a gateway's memory grew with the backlog that it drained

**How it showed.** A model that tested under stress drained a million small objects over a fast link. The gateway passed its bound of 32 MiB.

**Cause.** The outbox keeps the id of each replicated object until it has let go of that. Letting go waits for the store's copy to be durable, and reads the log again, and nothing kept the sending from running ahead of it.

**Fix.** No more is cut while 32,768 landed objects wait to be let go (`Landed::is_far_ahead`).

**Measured.** In one run of the script, the release build's peak went from 15 to 37 MiB before the fix. With a bound of 65,536, a debug build's went from 20 to 31. With 32,768, and other changes merged, it went from 22 to 30.

**Cost.** A drain of very many small objects goes no faster than the card can clear them.

**Test.** Its script. The bound is for a release, so a debug build, which begins 5 to 7 MiB higher, is allowed 36 MiB. With the bug it took 42.

**What that left (stress34, not fixed).** Over a link that hangs, a backlog splits into ranges, and the bound counts only the first. Ids that land in the others wait for the cursor, and a million objects took 42 to 49 MiB.
One try had the outbox read its log after each 8,192 such objects, and keep their positions in place of their ids. Its drain of a million had not ended after ten minutes, on a machine at a load of 150. We did not find out which was to blame, and took it out.

**What that left (stress34).** Over a link that hangs, a backlog splits into ranges, and the bound counted only the first. Ids that landed in the others waited for the cursor, and a million objects took 42 to 49 MiB. A start in mid-drain loaded them all again.
Stopping those ranges would hold up the newest data, and trusting positions would give up the gate's rule that only ids prove anything. So after each 8,192 objects the outbox reads their log, and keeps the positions at which it found them (`store/outbox/proofs.rs`).
That is part of the job that releases, and one bound now covers every range. It costs one more reading of those logs, and no radio bytes.
An earlier try had a job of its own, and its drain did not end within 600 s on a busy machine. The half of it that was in the store was not kept, so we could not find out why. Here no wait depends on a reading that succeeds.
`what_lands_beyond_a_backlog_does_not_pile_up_in_memory_even_across_a_restart` shows the slope with 30,000 objects. In a debug build, each of two drains of a million then added at most 1 MiB to the peak, which was 15 MiB beside the code.
