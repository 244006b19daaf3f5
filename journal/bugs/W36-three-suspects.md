# W36: three suspects: a written-off fork, a declined batch, and `vouch` after `import`

**How it showed.** The first two were found by reading. The first was then shown on one laptop's census. The third was seen once, and was
not reproduced.

**Cause.** `is_written_off` went by position, so a later fork at those positions passed for written off. `fetch_of` dropped every doubt
about a machine that is out as soon as one batch was declined, trusted or not. `vouch` counted only what the laptop had listed, and an
import leaves its objects on the archives.

**Fix.** A batch is written off only if it is on the chain that was. After a declined batch, a read goes on to fetch the trusted runs, which
are never declined (T10), and has a doubt about what it then lacks. `vouch` counts as suspect what the archives claim and it has not listed.

**Test.** `a_fork_at_positions_that_were_written_off_is_not_written_off` failed without the fix. The other two have no test of their own.

**Cost.** None.

**Attacked.** The third suspect is real. A removed gateway's export was imported at an archive, and a laptop vouched at once. The release before said "0 still suspect", and left the object out. It now says 1, and the read warns.
After an import at the laptop itself, the object is trusted. The other two were not played.
