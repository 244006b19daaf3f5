# W180: a suspect latest version that ranked below the trusted one was left out in silence

**How it showed.** A tester of the core found it, on real processes. A gateway's card was put back from an image, saved a name again, and exported it before it had heard of its original.
The gateway was removed before the file was imported. `get` gave the original's older version, with no warning. Without the removal, or after `vouch`, it warned of a conflict. That breaks P31 and P82.

**Cause.** A read warned of suspect versions only if they ranked above the one that it gave. The search for conflicts, which covers those that rank lower, passed over all that was suspect.

**Fix.** If the producer is out, a read makes that search among its suspect versions too (`Rivals::has_suspect_rival`). One that is not proved to be earlier gives the same warning as a later one. `retract` or `vouch` ends it.
It looks only at the machine that saved what is read. A replaced gateway's suspect versions still raise no warning over its replacement's.

**Test.** `a_suspect_version_from_a_restored_card_is_warned_of_though_it_ranks_lower`. Without the fix its read has no warning. The script that showed it finds all well.
The oracle of `testing/together` now allows this warning wherever the write would be a conflict if it were trusted. That excuses no older answer.

**Attacked.** A tester of fixes found the same silence where a spare card with the first release had saved the suspect version, which then has no dot. The read now asks the clock about those, as it would if they were trusted
([W201](W201-backlog-of-an-upgraded-spare.md)). `the_later_version_of_a_spare_card_is_warned_of_though_it_is_suspect` had no warning without that.

**Cost.** The warning says "later" of a version that may have been earlier, and S3 refuses the name until an admin has decided.

**Attacked.** It warns in `get`, `ls`, `get -r`, pins, S3 and `recover read`, and three wipes raise no false warning. It also warns of a suspect version with the same bytes. The second reader does not give this warning.
