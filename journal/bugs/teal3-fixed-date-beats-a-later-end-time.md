# teal3: A fixed date beats a later `end_time`

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it takes only plain use. In `site,last_service,end_time,rain`, every row is dated 1 January, by the column that never changes, with exit 0 and no warning. It is sedge1 with the two columns in the other order. `commissioned,end_date` and `since,updated_time` do the same. It breaks P170. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it.

**Cause.** A column that `names_a_later_time` becomes `Rank::Unlikely` after any likely column, even an unnamed one that stands still.

**Fix.** An end gives way only to an earlier column whose heading names a time or a start, or that is near it, or that moves on at least as often.

**Cost.** One row cannot show what moves on. So a file of one row of `commissioned,end_date` is refused until `--time` chooses, and one of `id,sampled,analysis_date` is dated by the analysis if that is over a day later, while a longer one is dated by `sampled`.

**Tests.** `testing/known/settled/teal3_fixed_date_beats_a_later_end_time.py`, and `an_end_does_not_give_way_to_a_fixed_date` in crates/rows/tests/plain.rs.
