# quay8: a day that was merged by way of a new file was listed twice

**Who found it.** A model that tested the newest fixes.

**How it showed.** `cat year today > year.new; mv year.new year; rm today`, with a look after the `cat`, doubled the day in silence.

**Cause.** The parts in which a merge is sought were kept by name, so `year.new` lost them as it was renamed.

**Fix.** They follow their file. Every byte is still compared, and [quay12](quay12-dry-day-in-anothers-log.md)'s order is asked too.

**Test.** Its script in `testing/known/settled`.
