# lim1: rows that only the spool had are lost

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Rows that only the spool had at a restart are lost if their log is begun again before the next scan. It takes an ordinary fault.

**What it breaks.** P58.

**Cause.** The spool's key is only in memory, so that a stolen card opens nothing.

**Fix. It is only narrowed.** The loss is no longer silent. A cursor notes that what it offers waits to be packed. If its file has then gone or been begun again, `watch_unsaved` is raised, and `sync`, `close` and `export` fail. The same holds for an unended line. The rows are still lost. [The design](../keeping-what-a-scan-saw.md#a-spool-that-outlasts-a-restart) says what a durable spool would take, and nothing proves it impossible.

**Cost.** One flush of the cursors for each scan that spools rows.

**Test.** `rows_that_a_restart_takes_from_the_spool_are_a_failure_if_their_log_has_been_begun_again`. A script in `testing/known/bugs` shows the rest.
