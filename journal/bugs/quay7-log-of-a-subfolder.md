# quay7: a log in a subfolder that is copied under its own name is listed twice

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the newest fixes.

**How it showed.** `cp current/level.csv done/` and then `rm` gave both files, with a warning. 3246982c lists one.

**Cause.** `is_named_after` compares the copy's last step with the log's whole name.

**Fix.** **None is safe.** With `north/level.csv` and `south/level.csv` in the place of those two names, the looks see just the same on a dry day, and comparing last steps would hide north's log. See [left12](left12-copied-and-deleted-under-another-name.md). `cp -p` or `mv` gives one file.

**Test.** Its script in `testing/known/bugs`.
