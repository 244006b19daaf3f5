# card43: preallocated log cannot be read

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** `get`, `get -r` and `rows` exit 3, for a "rest" that does not exist. With `--fast`, the gateway spins, and `sync` never ends.

**What it takes.** A log is preallocated with over 16 MiB unfilled.

**What it breaks.** P58, P30, P4.

**Cause.** Whether more of a file follows was judged by its length with its padding.

**Fix.** It is judged by the filled length. Padding is now zeros or 0xFF.

**Cost.** None. Each scan of a changed log still searches back through its padding.

**Test.** Its script in `testing/known/settled`, and `a_preallocated_log_is_one_file_that_promises_no_rest`.
