# willow3: an offline run leaves a Parquet folder as it was, with exit 0

**Who found it.** The model tester `willow`, on the unchanged programs.

**How it showed.** WRONG, with exit 0. A laptop has no archive in reach, and has every file at hand. `rows -o FOLDER/ --stale` prints "Changed 0 files", and the folder is wrong in one of three ways:

- It keeps rows that this laptop has just retracted.
- It keeps the rows of the earlier query, though `--until` now leaves them out.
- It lacks the laptop's own new rows, if those bring a new column.

The only warning is the usual one, that the laptop may lack newer data. A new folder is right in each case. It breaks Q18, and the rule that a folder equals the plain table. ROWS.md keeps months only where a file "cannot be fetched or listed", and here all can be. It showed in 6 plays out of 6, and not in the control. `2e17df333` does not have it, in any of the three forms.

**Cause.** The fix of lens3. `Dataset::update` in crates/table/src/dataset/mod.rs holds every station in `listing.unsure` whose window is `Span::ALWAYS`, and adds no note. With no archive in reach, every station is unsure. A retraction, another query and a new column all give that window, though no file has gone missing. By the code, a station that is held in a pass afresh is then `unfinished` for all times, so it is held in every later offline run too. The same should follow from a `sealed`, `damaged` or `uninvited` doubt that never passes, which was not tried.

**Fix.** A window of all times was only a guess that a file had gone. `Dataset::has_its_files` now asks the question itself: an unsure station is held only if the listing lacks a byte that its months were made from, whether shown or retracted. A station that is held is named in a warning, and counts as a lack.

**Cost, and what is left.** The forms with `--until` and a new column are mended, and so is the retraction of a log's part. The first form, a retracted upload, is only narrowed: its rows stay, and the script passes because the run now says so. A retracted file is listed only beside files that may be its copies. Where it is not, an offline run cannot tell it from a file that it missed, so the station keeps its months until a run is in reach of the archives, and each run says so. The cure is for the listing to carry the keys of all the pattern's retracted files.

**Tests.** `testing/known/settled/willow3_offline_run_leaves_a_parquet_folder_as_it_was_with_exit_0.py`, and `an_unsure_listing_holds_a_station_only_if_it_lacks_a_file_and_says_so` in crates/table/tests/tables.rs. What is left is shown by `testing/known/bugs/willow3_offline_folder_keeps_a_retracted_upload.py`.
