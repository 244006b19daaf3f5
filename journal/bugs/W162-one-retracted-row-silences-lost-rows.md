# W162: retracting a file's last row silenced the loss of all its others

**How it showed.** A tester of the tools found it. An admin retracted one bad row, the last of its file. The gateway got a new card, and the logger began the file again. The 600 good rows dropped out of the name with no warning, which breaks P61.
The same held for the rows that a restored card lacked.

**Cause.** Before there was `settle`, retracting the version that a warning named was the way to end it ([W32](W32-conflict-that-never-ends.md)). But that version's id is also its last row's.

**Fix.** Both special cases are gone. A retracted object is passed over, so the warning names what the name had read as. `settle` ends it, as the warning says.

**Test.** `retracting_a_files_last_row_does_not_end_the_warning_that_the_others_have_dropped_out` fails without the fix, and the Python reader has its like. W32's test had required that a retraction end the warning, and now requires that it name the good rows.

**Cost.** A warning that was ended by a retraction comes back until it is settled.

**Attacked.** A tester read the change, and played its script again, which passed. The test that was changed asks for a warning where it had asked for none, and is as strict. No other fault was tried.
