# W51: a renamed file warns of rows that it did not lose

**How it showed.** The seeded histories found it, in two of their first 3,000: seeds 972 and 1222. It has not been played on real processes.

**Cause.** For an unvouched file, a reader looks for what its name ended with before. It took whatever ranked just below the file's first part, though ranks prove nothing.
- A disk that has forgotten its eras signs the rest of a backlog in a greater era than its newest objects. So a later file passed for the earlier one (1222).
  The converse was worse, and no history checks for it: the file that did lose its rows ranked above, and was passed over with no warning of it.
- With two disks, the file below may be one that the other disk went on with, and that its own name still reads as (972).

**Fix.** The earlier file is chosen as a name's latest is, by proof first and by rank only where there is none (`conflict.rs:is_later`). So are a file's first part, and whether it was
renamed afterwards. A file that another name still reads as has lost nothing.

**Test.** `rows_that_dropped_out_are_found_whichever_eras_their_backlog_was_signed_in` tries all 27 orders of three eras, and
`a_renamed_file_warns_neither_of_what_came_after_it_nor_of_what_another_name_still_reads_as` plays four seeds. Both failed without the fix.

**Cost.** A read of an unvouched file walks its machine's lives a few more times.

**More histories.** About 30,000 more found W84, and no row that was lost, doubled or mixed. Two rules of the model were wrong, and were made exact:
- It took a warning for false if one process had saved both the latest and the lost rows, even where a rival disk's file had replaced those under another name (seeds 5876 and 7242).
- It took rows that a clone only saved again for a later write than the rows that a logger had added to them (2936 and 6172, as W32's page tells).

It still objects to a few seeds in 10,000, which were read through. In 11325 a clone's logger had also begun a line that was not saved. In 9118, 12553 and two more, a part with no bytes rightly keeps the doubt of an earlier join.
