# lead16: another laptop's mirror kept a rotated log twice

**How it showed.** A model that followed up earlier testers' leads found it. `get -r` neither renamed nor named the old copy.

**Cause.** A copy was traced by the last digits of its time, which are each laptop's own.

**Fix.** It is traced by the fingerprint in its attribute. A disk that keeps no attributes still has nothing to go by.

**Test.** `a_copy_that_any_laptop_made_follows_its_file_out_of_the_pattern_and_is_made_whole`.
