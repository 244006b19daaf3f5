# W26: without extended attributes, `get -r` took one version for another

**How it showed.** Two versions of one size and time, whose six digits agreed, passed for the same.

**Cause.** A copy with no attribute matched any fingerprint.

**Fix.** No copy matches without its fingerprint. Where the disk keeps none, it is noted in the laptop's `data/copies`, with the copy's inode and time of last change.

**Test.** `a_copy_on_a_disk_with_no_attributes_is_not_known_by_its_size_and_time_alone` left the wrong copy in place without the fix.

**Cost.** 96 bytes for each such copy. Those that an earlier program wrote are fetched once more.

**Attacked.** On a ramfs, the copy was overwritten in place with an older version, and given back its time. `get -r` replaced it.
