# board7: a removal takes the past out of the chart

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** Removing a gateway takes its past out of "The last 30 days".

**What it takes.** Four stations send data. Remove one with `--not-stolen`.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
