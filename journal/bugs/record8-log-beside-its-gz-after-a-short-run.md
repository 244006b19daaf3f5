# record8: a log and its `.gz` were both listed after a short run

**How it showed.** A model that checked a record of clients' requests found it. The gateway stopped after the first look that saw the copy. It then saved that too, so each row was listed twice.

**Cause.** That look had marked the log as gone, which takes its hashes off the disk.

**Fix.** A log does not count as gone while a compressed file may yet prove to be its copy.

**Test.** `a_compressed_copy_is_not_saved_though_the_gateway_stops_after_the_first_look_at_it`.
