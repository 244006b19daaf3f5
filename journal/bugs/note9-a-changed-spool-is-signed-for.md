# note9: a changed spool is signed for

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** An upload's spool that another program changes or cuts is still signed for. It takes a rare history.

**What it breaks.** B2.

**A fix to try.** Check its length and stamp.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/note9_archive_signs_for_a_spool_that_was_changed.py) shows it at the archive that the gateway sends to. Those that it passes the upload on to found the change, and asked again.
