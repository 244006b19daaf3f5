# W66: after a kill in mid-save, a renamed file was a conflict

**How it showed.** A gateway was killed, and its logger rotated its file by a rename. The new file warned of lost rows in 13 of 80 tries. A tester who recorded what clients sent and got back found it.

**Cause.** The kill fell between a part and its cursor, so the first part under the new name began before the end of the last under the old. The reader looked only for one that began exactly there.

**Fix.** Any later part under another name will do, if it ends no sooner (`conflict.rs:is_renamed_after`).

**Test.** `a_renamed_file_has_lost_nothing_though_a_kill_had_its_last_rows_saved_again` warned without the fix.

**Cost.** A read of an unvouched file looks through the parts of the file before it. If that was also cut back, and grew past its old end, before the gateway was back, nothing warns. Nor does it without a rename.

**Attacked.** Its script, which is a race, did not show it in one more run. Nor did 640 random steps of renames, rewrites and kills, on real processes, leave a name with wrong bytes.
