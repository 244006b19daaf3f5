# latch4: keep undoes another admins change of address

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** Every member goes back to an archive's old, dead address.

**What it takes.** One admin moves an archive, while another runs `keep --admitted-by` with no link.

**What it breaks.** P86, Q87.

**Cause, from reading that commit.** `keep` signs the whole profile again: `crates/roster/src/author.rs:119`. The admission of higher rank wins: `crates/roster/src/membership.rs:111`.

**A fix to try.** Prefer an address that the other admission had not seen.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
