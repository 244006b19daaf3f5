# H61: rows before a long unended tail were not saved

**How it showed.** A logger wrote its rows into a mebibyte of zeros. None was saved until the file was finished, and no alert said so. A tester of the clients found it.

**Cause.** The search for the last line's end went back only 64 KiB.

**Fix.** It goes back to what has been saved.

**Test.** `rows_are_saved_however_much_follows_them_that_has_not_ended` saved nothing without the fix.

**Cost.** Each look reads such a tail again, up to 16 MiB.

**Attacked.** A tester read the change, and played its script again, which passed. No other fault was tried.
