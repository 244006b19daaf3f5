# left20: a follower repeats rows that the listing has once

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [client13](bug-client13-each-version-printed-whole.md).

**How it showed.** Two versions that shared one row had it printed twice. A second case is for a copy whose original is truncated after 90 seconds.

**Cause.** A follower leaves a row out only with [proof that the two are one](carried-rows.md), and waits 75 seconds for it.

**Not fixed.** To leave out more has dropped new readings before.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
