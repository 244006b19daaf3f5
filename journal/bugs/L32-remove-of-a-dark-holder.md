# L32: `remove` of a dark holder left fewer than three copies

**How it showed.** A tester of the core switched off two of a file's three holders, in a mesh whose other archives had no room for it. `remove` took both, with no `--force`, and left one copy. While they ran, it refused. That breaks P27.

**Cause.** An object was at risk only if a leaving archive was known to claim it, or it had no live copy at all. A dark archive's claims do not count.

**Fix.** A dark archive that leaves is taken to have everything (`resting_on`).

**Test.** `an_archive_that_is_switched_off_is_not_removed_until_its_replacement_has_filled` saw the removal succeed without the fix.

**Cost.** While any object has fewer than three live copies, to remove a dead archive takes a wait for the repair, or `--force`.

**Attacked.** The first script is right. Under writes, a killed archive, a frozen one and a replaced one of three were each removed without `--force`, as fast as before.
