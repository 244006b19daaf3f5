# latch2: replacing a laptop strands a backlog that no laptop opens

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway's backlog is confirmed as replicated, and opens on no laptop. The station's reads exit 3, and "1 to rewrap" stays, with no alert.

**What it takes.** A removal made with no link reaches a gateway by courier, so it seals straight to the only laptop. That laptop is later replaced, with `remove --not-stolen`, before the backlog arrives.

**What it breaks.** P92, P94, Q80.

**Cause, from reading that commit.** The proof looks only at capsules that the archives have: `crates/reader/src/keys/last.rs:39`.

**A fix to try.** Refuse, or say `last_to_open`, while a gateway has not been heard since a time when only the leaving laptops were named.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
