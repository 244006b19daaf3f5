# reed1: `--until` leaves out a log after a new card, in silence

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A watched log is begun on 1 November, and grows until the 7th. `get -r --until 2026-11-03` fetches it. The gateway then gets an empty card, saves the log again, and adds a row. The same command now fetches nothing, and exits 0 with no warning. `ls` leaves it out too, and `du`, `tail` and Python's `glob` use the same selection. With `--put`, a growing file that is saved whole each day is left out in the same way, with no fault at all. It breaks the help of `--until` ("files that were begun before then, even if they grew later") and P43. Both forms showed in three plays of three, and all three plays with `--control` were right. The script is `reed1_until_leaves_out_a_log_after_a_new_card.py`.

**Cause.** `was_begun_before` (`crates/reader/src/list/period.rs:29`) takes the time of the present file's first part. A new card saves the log as a new file, whose first part has the time of the last write, and the old card's file is no longer listed. `grew_past_its_end` (`crates/cli/src/selection.rs:254`) does not ask at all about a file that is not watched.

**Fix.** `goes_on_from_before`, in `content/comparing/begun.rs`, finds the last file that was begun under the name before the period ended, and chooses the present one if it begins with all of that. The bytes decide, so a picture that was put again is still left out.
If the two cannot be compared, it is chosen. A database that only gained rows had the same fault, since each snapshot is a new file. Its *sure* warrant now shows when it began.

**Cost.** With `--until`, each later file that was put, or that a new card found, costs a query, and one comparison if it has such a forerunner. Verdicts are kept.

**What is left.** A log that was corrected between two `put`s does not begin with the first, and is left out.

**Test.** Its script in `testing/known/settled`, and `a_file_that_is_put_again_with_more_rows_was_begun_when_it_was_first_put`.

**Why it is still open.** A tester found that the fix misses a database after a new card, which is `teal9`.
