# W60: `remove` on a laptop with `--keep own` trusted nothing

**How it showed.** A tester of the operator's commands found it. With every archive in reach, the plan said "0 trusted, 0 suspect", and the gateway's whole history became suspect.

**Cause.** Trust is chosen from the batches that the laptop has listed, and such a laptop lists none until it reads them.

**Fix.** `remove`, `vouch`, `recover restate` and `admit --replaces` first list the batches of the machines in question, as a read would (`Admin::list_batches_of`).

**Test.** `an_admin_that_keeps_only_its_own_objects_trusts_all_that_has_arrived`. Before, every version was suspect.

**Cost.** Such a laptop fetches those batches, without their bodies, before it shows its plan. With no archive in reach it can still trust only what it has read, and says that it is not in step.

**Attacked.** A tester tried a running laptop, two of three archives dark, and `recover restate`. All that had arrived stayed trusted. But `remove --trust-through` on such a laptop refuses where another's succeeds, and gives a removed laptop as one reason
though there is none. It changes nothing, and offers `--trust-batch`.

**Second fix.** The check that no removed laptop could open the object's capsule looked only in the store, where such a laptop keeps no other machine's. It now fetches what it lacks (`Admin::secret_capsules`).
`an_admin_that_keeps_only_its_own_objects_can_trust_through_one` was refused before. With no archive in reach it still is.

**Attacked again.** Another tester ran `--trust-through` on such a laptop: stopped, running, with an archive dark, and after an analyst's removal. Each time the honest version was read, and the forgery was suspect.
