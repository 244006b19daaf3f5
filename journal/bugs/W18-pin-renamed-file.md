# W18: a pinned file that had been renamed could not be read offline

**How it showed.** The pin kept none of the rows that were saved under the first name.

**Cause.** It chose objects by name alone.

**Fix.** The locker notes each growing file that has had a pinned name, and keeps all its parts. The catalog says which batches have those that the walk had passed.

**Test.** `a_pin_keeps_the_rows_that_its_file_had_under_an_earlier_name` read an empty file without the fix.

**Cost.** A file that goes on growing after it is renamed out of a pin is still kept.

**Attacked.** Under `--keep own`, a file was renamed twice, the second time into the pin while the laptop was killed. After a `sync`, and the unpinning of another prefix, all its rows were read with no link.
