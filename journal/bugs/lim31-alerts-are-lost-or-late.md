# lim31: alerts are lost or late

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A message is lost with `monitor/`; the end of an alert waits at a cut-off archive; an archive with no address hears no faults of others like it; a private address raises nothing. It takes an ordinary fault.

**What it breaks.** P17 P101 P104.

**A fix to try.** Time alerts by station. Name the start in each visit.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim31_archive_that_only_dials_hears_no_fault_of_another.py) shows the archive with no address. The other cases were not played.
