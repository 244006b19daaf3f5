# W28: a laptop that knew of no archive said "not found"

**How it showed.** A laptop that had joined before any archive said with exit 1 that a replicated file was not found, and listed nothing
with exit 0.

**Cause.** With no archive in its roster, the check of an answer had nobody to ask, and so no doubt.

**Fix.** It is then offline, and exits 3. Only a founder who is still the one analyst in its roster is sure.

**Test.** `a_laptop_that_knows_of_no_archive_does_not_say_not_found` got exit 1 from the earlier program.

**Cost.** In a mesh that has two analysts and no archive yet, `ls` needs `--stale`.

**Attacked.** `get`, `get -r`, `ls` and `pin` all exit 3, with a running node or without. A founder that is put back from a backup made
before it had admitted anyone still says that no station has that name, with exit 1: its folder is the same as that of a new mesh.
