# teal1: The time of entry beats the sample's date

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it takes only plain use. In `id,created_at,sample_date,nitrate`, `rows` dates samples of May by the day in June on which they were typed in, with exit 0 and no warning. `last_modified`, `entered` and `received` do the same. If the day's heading is just `date`, the file is refused with exit 3, unless the two are within a day: then `site,entered,date` puts each row on the next day in silence. It breaks P170. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it, and it came with `f47ea7c81`.

**Cause.** In `best_of` (`crates/rows/src/timing.rs`), `first` may be a column of `Rank::Unnamed`, and `is_finer` lets it beat a named column of days however far apart they are. `may_replace` then has no rival, since the loser is of days and stands later.

**Fix.** A column whose heading names no time, and says when the record was filed (`created`, `entered`, `received`, `modified` and the like), gives way to any that names a time. Any other such column that would beat named days which move on, far from it, is now their rival, so the file is refused until `--time` chooses. The finer column could not simply be ignored: one row of `site,period_end,purchase_date` differs from one of `id,created_at,sample_date` only in its headings, and a short file must be read as a long one is.

**Cost.** `id,created_at,purchase_date` is dated by the purchase, as in `2e17df333`. What is left: under a word that is not listed, such as `id,checked,sample_date`, a file of one row or of one day's samples is still dated by `checked` in silence. A `created_at` that is the first column of all still counts as the time.

**Tests.** `testing/known/settled/teal1_time_of_entry_beats_the_sample_date.py`, and `the_time_of_entry_gives_way_to_a_named_day` in crates/rows/tests/plain.rs. What is left is shown by `testing/known/bugs/teal1_lone_sample_is_dated_by_when_it_was_checked.py`.
