# W137: a laptop called its own unsent file a conflict

**How it showed.** A tester of the recorded check found it, in seed 15016. An admin's laptop saved files and removed machines while its link came and went. Its own `get` of a file that it had yet to send said
"Another disk of its machine saved it too", and offered `settle`. The bytes were right. It broke B14 and P20, as 313f794 did.

**Cause.** A laptop keeps no seal of what is replicated, so it opens even its own batch with a capsule from an archive. If the link goes between the last receipt and that fetch, the batch stays sealed.
The catalog learned what a life comes after only by opening its capsule. The next life names only the last that is replicated, so the proof ended there, and every older version was unproved.
Removals mattered only because each begins a new life. A restart does too.

**Fix.** What a life comes after is in its capsule's header, which the batch signs, and which the laptop keeps. The catalog takes it from there while the batch is sealed.

**Test.** `an_unsent_file_is_no_conflict_though_the_link_went_before_the_last_batch_was_opened` warned without the fix. The tester's script, which had shown it four times in four, found all well.

**Cost.** One read of the store for each sealed capsule, at each try to open it.

**Attacked.** The tester's script found all well. A laptop saved some seventy versions over a slow link that was cut eight times, with four restarts. Each read of its own names gave the latest, and none spoke of another disk.
