# lim29: a rebuilt catalog refuses stale reads

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A read that rebuilds the catalog exits 3 even with `--stale`, if no archive gives keys. It takes an ordinary fault.

**What it breaks.** P41.

**A fix to try.** Rebuild from the pins.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim29_rebuilt_catalog_refuses_a_stale_read.py) shows it for a laptop that keeps the catalog: `ls --stale` warns, and gives no name. A pinned station was still read after the same damage.
