# user69: solinst lev file gives no rows

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Solinst `.lev`: six of 11 real files give no rows, and four get headings such as `=Deg`.

**What it breaks.** ROWS.md.

**Cause.** Where no line fitted as headings, the last line of words was taken all the same.

**Fix.** Such a line must stand beside the rows, or name the time. Otherwise there are no headings, and sections such as `[Channel 1]` give the names and units. The count of rows, rulers and the footer belong to the header. [The design](../rows-by-evidence.md) has the options.

**Cost.** None is known.

**Tests.** `testing/known/settled/user69_solinst_lev_file_gives_no_rows.py`, and `a_preamble_with_no_headings_gives_none_but_its_channels` in `crates/rows/tests/accounting.rs`.
