# A05: false `Progress` held a gateway for hours

**How it showed.** A hostile archive took a whole upload at once, and admitted to 120 bytes a second. Three megabytes would have waited seven hours, with no alert.

**Cause.** An archive had a minute for each 6 kB, by its own word. The minute began again with each connection, and whenever something else was waited for.

**Fix.** `publisher/crawl.rs`. An archive has a minute for each *milestone*: 240 kB, which is the 4 kB/s that repairs allow too, or all that the connection had taken when
the milestone began, if that is more. The kernel's count of acknowledged bytes is not used: a liar can read slowly just as well, and a proxy acknowledges early.
An archive that misses a milestone is left for another, and each such trial doubles the minute, until milestones are reached early again. The time that an archive has used is
kept across its connections and our restarts. If it told of no queue and no thin line, and the next is at once eight times as fast, `slow_archive` names it.

The simulator's new liar then showed (`--tricks`, seed 50) that a claim of a queue earned its two minutes again with each connection and each second upload, and that the doubling
which is meant for the next archive went to the liar. That wait is now kept in the same way.

**Test.** `an_archive_that_admits_to_an_upload_slowly_is_left_and_named_until_its_removal` and `a_slow_archive_that_tells_of_a_queue_is_left_later_and_is_not_named` were
still waiting after 600 s. `an_archive_that_reads_slowly_gains_no_time_by_hanging_up_or_by_our_restarts` saw no rival dialled.
`a_thin_link_costs_a_few_trials_of_other_archives_and_raises_no_alert` guards the honest case, and `a_claim_of_a_queue_gains_no_time_by_hanging_up_or_by_our_restarts` the second finding.

**Cost.** A link of under 4 kB/s tries another archive once for each halving below that, and resumes there. One new alert, and one small file, `crawl`, which is written only while an archive is behind.
An archive that really takes 4 kB/s cannot be told from a radio, and keeps its gateway. One that claims a queue is left, but not named, since an honest one does the same.

**Attacked.** The script finds all well. In the simulator, honest radios of 8,000, 3,000, 1,000 and 300 bytes a second each ended an upload of 0.9 to 16 MB, and so did radios that were up for 5 to 120 s at a time.
None raised `slow_archive`. On a steady link down to 1,000 bytes a second the gateway left at most four archives, and sent at most a sixth more than the object. At 300 bytes a second, and at 2,000 with spells of 15 or 30 s,
it also left archives whose answers were late, and raised `not_replicating` on the way. `slow_meshes.rs` in the simulator keeps two of these runs.
