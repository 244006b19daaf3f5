# teal4: A calibration log is dated by when the next is due

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it takes only plain use. In `cal_time,due_date,slope`, each row is dated a year ahead, with exit 0 and no warning. In `deployment_time,download_date,slope`, all rows get the one day of the download. A trap's `deployment_date,retrieval_date` also changes from the first to the second. It breaks P170. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` does not have it. The form with `--deployment` came with `f47ea7c81`.

**Cause.** `names_upkeep` makes a column `Rank::Unlikely` by its heading alone, even if it is first, has a time of day, and is the only one that moves on.

**Fix.** A calibration or a deployment is the row's own time if it is the first date, does not stand still, and every other date is what follows it: `due`, `next`, `retrieval`, `recovery` or `download`. Movement alone could not decide, since in `sensor,cal_date,sample_date` the first differs from row to row too. Under other words, a calibration that rises at every row is as likely as later days that move on. It then wins if it has a time of day, and otherwise the file is refused until `--time` chooses.

**Cost.** What is left: beside a date under any other word, as in `cal_time,report_date`, the calibration still gives way in silence if the file has one row, if its times repeat, or if the other date stands still or has a time of day. `--time` chooses it.

**Tests.** `testing/known/settled/teal4_calibration_log_is_dated_by_the_due_date.py`, and `a_log_of_calibrations_is_dated_by_them` in crates/rows/tests/plain.rs. What is left is shown by `testing/known/bugs/teal4_lone_calibration_is_dated_by_its_report.py`.
