# W08: `recover read` exited 0 when a segment was gone

**How it showed.** It wrote old versions and left files out, when the newest segment, a middle one or one in the bucket was gone. With rot in a large object it exited 1.

**Cause.** The scan read whichever segments were there. An empty answer from a bucket passed for the zeros that a crash leaves.

**Fix.** `scan::lost_segments` counts the numbers that are missing, and the segments that are shorter than a copy of the index says. An empty read is damage. Any error of the store in reading an object is a lack.

**Test.** `recover_read_says_that_a_segment_is_gone_or_short_wherever_it_lay` and `the_phrase_does_not_take_a_segment_that_the_bucket_has_lost_for_an_empty_one` did not get exit 3 without the fix, and `recover_read_of_a_large_object_that_has_rotted_exits_3` got 1.

**Cost.** The index is copied beside the output while it runs. An archive that once lost a segment gives exit 3 for good, even if it has fetched the contents again, since its folder cannot show that.

**Attacked.** The newest segment was deleted, and the archive's folder opened once, by `verify`. The index then forgets the segment, and `recover read` gave the older version with exit 0. It now also looks for the batches that the index
has noted as lost. `recover_read_says_that_the_newest_segment_is_gone_after_its_archive_has_opened_the_folder` failed without that.

Later, the newest segment was cut short or deleted, and the archive run, killed and run again with no peer. Both gave exit 3.

**No fix is possible** for a newest segment that is gone together with the index, or before the index knew of it. What is left is, byte for byte, the folder of an archive that was stopped just before that segment began. Since W29, `data/held` shows such a loss, so this holds only if that is gone too.
