# probe9: ntfy never takes a message of over 4096 bytes

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** ntfy answers 400 for ever, so the alerts are never told. `notify_failed` is raised.

**What it takes.** A message has over 4,096 bytes, and the server takes no attachments.

**What it breaks.** P101.

**Cause, from reading that commit.** `crates/frontends/src/monitor/target.rs:94`.

**A fix to try.** Split or shorten it.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
