# latch4: keep undoes another admins change of address

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** Every member goes back to an archive's old, dead address.

**What it takes.** One admin moves an archive, while another runs `keep --admitted-by` with no link.

**What it breaks.** P86, Q87.

**Cause.** `keep` and `readmit` sign a machine's whole profile again, and of two admissions the one of higher rank described the machine. Rank counts how many records its author had seen, and not which.

**Fix.** An admission that repeats a profile which its author had seen undoes no change that it had not seen. That covers the site and the offered room too. It is a rule of reading the roster, so it also mends records that are signed already.

**Cost.** Until a machine is upgraded, it may go by the other address.

**Tests.** `latch4` in `testing/known/settled`, and `crates/roster/tests/roster/turnover.rs`, which tries both ranks, a move back, and every order of arrival. It failed before the change.
