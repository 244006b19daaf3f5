# lim27: a late file is refused

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A sent file is refused if it comes after 256 later ones, or after eight that an earlier card delivered. It takes a thief or a liar.

**What it breaks.** P130 P139 P140.

**A fix to try.** Ignore descriptions signed after a removal.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim27_file_that_comes_after_256_later_ones_is_refused.py) shows the file that comes after 256 later ones. The earlier card was not played.

**How far it reaches today.** A file is refused if it comes after more than 256 later ones, or after more than eight that an earlier card delivered. Send it again.
