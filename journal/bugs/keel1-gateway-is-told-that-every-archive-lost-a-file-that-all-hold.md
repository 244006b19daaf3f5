# keel1: gateway is told that every archive lost a file that all hold

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** Three healthy archives, which all hold a file, sign that it is lost. The gateway raises `below_three`. `sync` exits 3 with "every archive has lost some data", and advises `write-off`.

**What it takes.** A machine is removed while a large file waits. A second is saved while the first is leaving. The link drops once between their arrivals.

**What it breaks.** P4, P20, Q123, Q128.

**Cause, from reading that commit.** crates/sync/src/publisher/asking.rs:156 names `front.prev` as the tip. After a jump (flights.rs:555) that is a foretold id. `is_supplanted` (crates/sync/src/losses/rule.rs:36) then counts the position as missing.

**A fix to try.** Name only the id of a batch that has really landed, or no tip.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
