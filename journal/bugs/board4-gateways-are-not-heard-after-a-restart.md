# board4: gateways are not heard after a restart

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** After the serving archive restarts, healthy gateways are "not heard" for minutes, and an overdue one's page blames its power and radio.

**What it takes.** Let gateways sync, and restart the archive. Then `expect STATION --within 1m`.

**What it breaks.** P20.

**Cause, from reading that commit.** `diagnosis()` takes an unknown check-in for a missed one.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
