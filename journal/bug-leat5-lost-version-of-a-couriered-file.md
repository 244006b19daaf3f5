# leat5: a lost version of a couriered file gives no warning

**Who found it.** A model that tested the operator's tools, by wiping cards that held files back.

**How it showed.** A courier collected a held-back file. Its gateway saved a later version, sent one reading, and was wiped. `ls` warned of an unsent object,
but `get` gave the older version in silence. A removal does the same, and so does `3246982c`.

**Cause.** `overtaken_for_good` puts the unsent object in the normal log, just before its last batch. `Absent::precedes` then takes the couriered version for the later of the two.

**Not fixed.** The test is `testing/known/bugs/leat5_lost_version_of_a_couriered_file_gives_no_warning.py`.
