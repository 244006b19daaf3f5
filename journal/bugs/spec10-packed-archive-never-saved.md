# spec10: The packed archive of an overwritten name was never saved

A model that tested the documents' claims found it. The station listed 200 of 600 rows.

**Cause.** A packed copy was left out since its log stays listed, which a log that is declared overwritten does not.

**Fix.** A cursor notes that its name is so declared, and no copy is left out for it.

**Cost.** Those rows cross the radio twice.

**Test.** `a_packed_copy_is_saved_if_its_log_is_declared_overwritten` in `watch/tests/merging.rs`, and the bug's script.
