# H48: a twin that was slow to fetch raised `below_three`

**How it showed.** An archive at 6 kB a second imported a courier's file, whose objects the gateway had also sent to the three others in other batches. After 30 s it said that 15 objects were below three. Each had four copies.

**Cause.** A claim names only the tip of a run. Whether that is a twin or a fork showed only once it had been fetched, with its bodies.

**Fix.** Where three archives claim other batches at positions that are below three, up to five are asked what those batches list (`census/previews.rs`). An object counts as safe while three live archives have shown it and still claim its position, or two besides this one.

**Test.** `a_twin_that_is_slow_to_fetch_raises_no_alarm_and_a_fork_does` got the alarm without the fix. On real processes, the count fell to none within 7 s, in two runs of two.

**Cost.** Those questions, which use the existing `Batches`. A line that cannot bring two answers in 30 s still raises the alarm. That is no bug: the alarm is about the archives that answer, and until they do, a fork with one copy looks the same.

**Attacked.** What an archive had shown went on counting while it claimed anything at that position. So two archives that came back with a fork in place of the twin left an object on two, with no alarm. It is now forgotten when the archive's runs of that producer shrink, or come back changed in a new list. `a_twin_that_was_shown_no_longer_counts_once_its_archive_returns_with_another_batch_there` failed without that.
