# teal10: A rolling window that is seen half written is listed twice

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, with no loss, and it takes only plain use. A window of 600 rows is written again in place, and a scan finds 249 of them there. The last window then stays listed, though the finished file has 599 of its rows. It breaks what docs/WATCHING.md says of a rolling window. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it, and a test demanded that until it was renamed `a_window_that_is_seen_half_written_leaves_the_last_one_listed` and turned round. The script is `teal10_window_that_is_seen_half_written_is_listed_twice.py`.

**Cause.** `has_rows_that_are_not_in` judges the next file at first sight, while its writer still has it open.

**A fix to try.** While `has_a_writer` is true, and the file begins with rows of the last one, put off the label or give `Version`. Otherwise name it among the known issues.
