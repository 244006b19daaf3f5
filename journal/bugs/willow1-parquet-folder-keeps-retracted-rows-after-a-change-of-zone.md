# willow1: a Parquet folder keeps retracted rows after a change of zone

**Who found it.** The model tester `willow`, on the unchanged programs.

**How it showed.** WRONG, with exit 3. An upload whose times have no zone is written to a folder with `rows -o FOLDER/`. An admin retracts it, and the same file is put with its zone. Every later run leaves the station as it was, so the folder keeps the retracted rows and never gets a new one. The warning says that only some of the times have a zone, though all of them have. A new folder is right. It breaks Q18, and the rule that a folder equals the plain table. It showed in 5 plays out of 5, and not in the control. `2e17df333` does not have it: that writes the folder again, with exit 0.

**Cause.** `Dataset::hold_other_zones` in crates/table/src/dataset/mod.rs compares a station's rows with `state.columns.zones`. Those are remembered from rows that are no longer in the table, and nothing ever clears them. The station is held before the columns can be found to differ, so the folder is never written afresh. Only another query, such as one with `--zone`, or a new folder ends it.

**Fix.** The remembered kind counts only while a row of that kind stays: in the table that was just read, or in the months of a station that is not about to be written whole. Otherwise no station is held, the columns are found to differ, and the folder is written afresh. The tester suggested a trial pass with empty columns. That was not built, since it would read every file at each run while a station is rightly held.

**Cost.** A run in which a station brings the other kind lists each station's folder once more. That was not timed. While the table really has both kinds, the station that brings the second still waits, with exit 3, and so it keeps any rows that were retracted meanwhile.

**Tests.** `testing/known/settled/willow1_parquet_folder_keeps_retracted_rows_after_a_change_of_zone.py`, and `a_dataset_takes_times_with_a_zone_once_all_those_with_none_are_retracted` in crates/table/tests/tables.rs.
