# board7: a removal takes the past out of the chart

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** Removing a gateway takes its past out of "The last 30 days".

**What it takes.** Four stations send data. Remove one with `--not-stolen`.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/board7_removal_takes_a_gateways_past_out_of_the_chart.py) shows it.
