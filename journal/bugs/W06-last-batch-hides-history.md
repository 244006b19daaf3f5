# W06: a removed gateway's history turned suspect when its last batch was missing

**How it showed.** The last trusted batch was on two archives, which were lost. Every replicated file of that station was then suspect on
other laptops, `vouch` changed nothing, and `recover read` wrote none of them and exited with 0.

**Cause.** Trust is found by walking back from a batch that a record names, and a record named one for each run.

**Fix.** `remove`, `vouch` and `recover restate` name more batches of the same runs (`node/admin/landmarks.rs`): where each archive's copy
ends, the last 4 batches, or the last 64 if three archives are not seen to have them, and earlier ones at distances that grow fourfold.
`vouch` asks the archives first, so it names what they have now. Where a record trusts more than a laptop lists, reads warn, and where it
trusts more than a folder has, `recover read` exits with 3. A restatement's own record takes at most 1,024 tips, and vouches for the rest.

**Test.** `a_removed_gateways_history_stays_trusted_when_its_last_batch_is_lost` and
`vouching_names_the_history_that_the_archives_still_have`. Without the fix, `get` said that every version was suspect.

**Cost.** A removal grows by about 50 bytes a tip: under 1 kB as a rule, and 4 kB from an offline laptop. No format changes.

**Attacked.** With `--trust-through` the 25th of 40 batches, a new laptop read exactly those 25, with no warning, and `recover read` wrote
them and exited with 0. So the extra batches that are named trusted nothing more.

**What no fix can do.** If more is lost than those last batches, what lies between the loss and the nearest named batch before it is suspect until
an admin runs `vouch`. So is the history of a gateway that an earlier version removed. Without the lost batch, no hash ties the earlier ones to
what the admin signed, and a thief could have made them. Reads warn of it.
