# H78: `write-off` did not end `damaged`, if a segment was gone everywhere

**How it showed.** A tester who played the operator took one segment from every archive. `damaged` stood after `write-off`, across restarts. And `verify` exited 3 for good after any write-off.

**Cause.** A batch that went with its segment is no longer listed, and only listed batches could be written off. `verify` knew nothing of write-offs.

**Fix.** Such a batch is no longer damage once its positions have been given up, for as long as no archive claims them. The alert and `verify` both go by that.

**Test.** `a_write_off_ends_the_damage_of_what_every_archive_has_lost` timed out without the fix.

**Cost.** None.

**Attacked.** A tester read the change and played the script again, which found all well. No variant was tried.
