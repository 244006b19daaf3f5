# lim33: the first release touches a newer folder

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** The first release may touch a newer folder before it fails. It takes a rare history.

**What it breaks.** P106.

**A fix to try.** None: it is released.

**What was tried.** `bdbcb7d` was started on today's folders of an archive, a gateway and a laptop. Each time it called the profile damaged, and no file's bytes had changed, so it has no script. Its other commands were not played.
