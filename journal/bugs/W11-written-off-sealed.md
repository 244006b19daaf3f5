# W11: after `write-off`, `get` gave an older version in silence

**How it showed.** A batch was listed, never opened, lost and written off. The version before then read with no warning.

**Cause.** `Checker::sealed` dropped written-off batches.

**Fix.** They are a doubt of the kind `WrittenOff`, like any other loss.

**Test.** `a_version_that_was_listed_and_never_opened_is_warned_of_after_it_is_written_off`. Without the fix there was no warning.

**Cost.** None.

**Attacked.** After the `write-off`, the laptop was killed and its catalog deleted. `get` and `get -r` still warned, and S3 gave 409.
