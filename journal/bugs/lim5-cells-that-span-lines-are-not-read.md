# lim5: cells that span lines are not read

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A line break in a quoted field, or half a binary record, passes for a row's end; `rows` reads no cell that spans lines, and only gzip. It takes plain use.

**What it breaks.** P59 P170.

**A fix to try.** Flag every unended line. Parse quotes.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
