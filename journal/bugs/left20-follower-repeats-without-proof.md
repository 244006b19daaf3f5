# left20: a follower repeats rows that the listing has once

Status: replaced by [Following by the table](../following-by-the-table.md)

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [client13](client13-each-version-printed-whole.md).

**How it showed.** Two versions that shared one row had it printed twice. A second case is for a copy whose original is truncated after 90 seconds.

**Cause.** A follower leaves a row out only with [proof that the two are one](../carried-rows.md), and waits 75 seconds for it.

**Not fixed.** To leave out more has dropped new readings before, and each case has a twin in which the row is new. A logger that stamps only the minute can end one version and begin the next
with two equal readings. A second gauge's log can equal the first's for as long as it is dry. In the first the archives hold the same bytes either way. In the second they do until the truncation, which may never come.
So only a choice between a repeat and a loss, or an endless wait, is left.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
