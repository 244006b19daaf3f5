# lazy10: a trim or a merge brought retracted rows back

**How it showed.** A model that tested lazy laptops found it. `get -r` had all 100 retracted rows, with no warning.

**Cause.** Nothing led from a merged file to those that took its rows.

**Fix.** [The search for returning rows](../returning-rows.md) makes a conflict of the file that has them. It follows the marker's warrant.

**Cost.** The new file is refused without `--stale`, good rows and all, until an admin decides.

**Test.** `a_file_into_which_retracted_rows_are_merged_is_in_conflict_until_that_is_settled`.
