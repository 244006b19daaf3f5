# W28: a laptop that knew of no archive said "not found"

**How it showed.** A laptop that had joined before any archive said with exit 1 that a replicated file was not found, and listed nothing
with exit 0.

**Cause.** With no archive in its roster, the check of an answer had nobody to ask, and so no doubt.

**Fix.** It is then offline, and exits 3. At first, a founder who was still the one analyst in its roster stayed sure.

**Test.** `a_laptop_that_knows_of_no_archive_does_not_say_not_found` got exit 1 from the earlier program.

**Cost.** In a mesh that has two analysts and no archive yet, `ls` needs `--stale`.

**Attacked.** `get`, `get -r`, `ls` and `pin` all exit 3, with a running node or without. A founder that is put back from a backup made
before it had admitted anyone still says that no station has that name, with exit 1: its folder is the same as that of a new mesh.

## A founder that was put back

**Fix.** Its folder is the same as that of a new mesh, so a founder that knows of no archive is no longer sure either. It reads and lists what it has, with a warning, and a name that it lacks exits 3.
A read of a laptop's own unsent version, which may also have come back from an image, used to drop that doubt, and the one about three dark archives. It now tells of both.

**Test.** `a_founder_that_has_admitted_nobody_cannot_tell_that_it_was_not_put_back` got exit 1 without the fix, and
`a_version_left_unsent_by_an_earlier_process_is_not_sure_while_three_archives_are_dark` got no warning.

**Cost.** Until a new mesh has its first archive, its founder's reads warn, and its S3 refuses listings, and names that it has not saved, with 503. It still takes uploads and gives them back, and lists with `--s3-despite behind`.

**Attacked again.** Straight after `init`, `put`, `get`, `get -r`, `ls` and `pin` still exit 0 and give what they gave before, with the one warning. A missing name exits 3, or 1 with `--stale`.
