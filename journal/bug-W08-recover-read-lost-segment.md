# W08: `recover read` exited 0 when a segment was gone

**How it showed.** It wrote old versions and left files out, when the newest segment, a middle one or one in the bucket was gone. With rot in a large object it exited 1.

**Cause.** The scan read whichever segments were there. An empty answer from a bucket passed for the zeros that a crash leaves.

**Fix.** `scan::lost_segments` counts the numbers that are missing, and the segments that are shorter than a copy of the index says. An empty read is damage. Any error of the store in reading an object is a lack.

**Test.** `recover_read_says_that_a_segment_is_gone_or_short_wherever_it_lay` and `the_phrase_does_not_take_a_segment_that_the_bucket_has_lost_for_an_empty_one` did not get exit 3 without the fix, and `recover_read_of_a_large_object_that_has_rotted_exits_3` got 1.

**Cost.** The index is copied beside the output while it runs. An archive that once lost a segment gives exit 3 for good, even if it has fetched the contents again, since its folder cannot show that.

**Still open.** A newest segment that is gone leaves no trace if the index never knew of it, or has been opened by the archive since. The folder is then that of an archive that was behind.
