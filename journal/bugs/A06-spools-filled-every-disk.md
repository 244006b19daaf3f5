# A06: one archive's unfinished uploads filled every other's disk

**How it showed.** A hostile archive forwarded uploads that no gateway had begun, until nothing could be replicated. Its removal,
and restarts, freed nothing.

**Cause.** Spools had no total, never expired, and were not known by their sender.

**Fix.** Each spool counts against whoever began it, which its file's name keeps across restarts, or against the producer once
that has sent any of it. What one archive forwards may take half of the room. Archives' spools, open or not, make way, those of
the archive with the most first: when the disk is full, for a publisher's upload, and for an object whose signed batch has come. A
removed machine's are discarded (`transfer/spooler.rs`).

**Test.** `what_an_archive_leaves_unfinished_makes_way_for_a_gateways_upload` found over half of the room taken.
`what_an_archive_leaves_unfinished_ends_with_its_removal` and `a_spool_counts_against_its_sender_after_a_restart_too` use calls
that came with the fix.

**Cost.** A spool's name may end with its sender. On a disk that is nearly full, a copy from an honest archive may be stopped and
sent again.

A hostile archive can fill its half of the room again after each time, which costs others time and nothing else. No alert can name it: nobody has signed for an upload
that is under way, so an honest archive that forwarded one which its gateway then abandoned looks the same.

**Attacked.** By reading, and then in a test: the clearing of spools also took the spool of the very object that it made room for. See H02.
