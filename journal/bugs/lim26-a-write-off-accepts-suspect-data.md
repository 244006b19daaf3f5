# lim26: a write-off accepts suspect data

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `write-off` also accepts suspect data of which the laptop has warned. It takes a thief or a liar.

**What it breaks.** P82.

**A fix to try.** Give that its own flag.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim26_write_off_accepts_suspect_data_too.py) shows it.

**How far it reaches today.** `write-off` also accepts any suspect data of that station of which the laptop has warned. Its plan shows that.
