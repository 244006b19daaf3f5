# W169: `recover keys` passed over capsules, and said that it had missed none

**How it showed.** A tester suspected it, and real processes bore that out. A gateway had sealed a file to a generation that no laptop had. On a laptop with `--keep own`, `recover keys` gave
`capsules: 0, missed: 0, synced: true`, and the file stayed sealed. With the default `keep` it was rewrapped.

**Cause.** The command goes through the batches that its laptop lists. One with `--keep own` lists only those that it has needed for a read. Any laptop lacks those that only dark archives hold.

**Fix.** It first asks the archives, and lists every producer's batches, as a read of everything does (`list_every_batch`). If some cannot be had, or three archives are dark, it warns and says why.
`missed` still counts only the capsules that it knows of.

**Test.** `the_recovery_phrase_rewraps_what_a_laptop_that_keeps_only_its_own_has_never_listed` and `the_recovery_of_keys_warns_while_three_archives_are_dark` failed without the fix.

**Cost.** One roll call. A laptop with `--keep own` fetches the lists of all batches, and also rewraps capsules that had no need of it, since it holds no copy that would show so.

**Attacked.** A tester ran it on meshes of one, two and six archives, with the node running and not. It warned only with three dark, and refused with all dark. `--keep own` was not tried again.
