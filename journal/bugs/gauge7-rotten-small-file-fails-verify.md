# gauge7: a rotten small file failed `verify` for good

**Who found it.** A model that tested the newest fixes.

**How it showed.** After a bad sector in `files/duties`, which had both its copies, every `verify` exited with 3. Restarts did not help.

**Cause.** A file that is beyond mending was given up only if the engine had it in memory.

**Fix.** So are the times of the duties, the scrub's places, and the answers that wait for a courier. Each is reported once. We list those that may go, and not those that must stay, so that a new file is kept unless somebody has thought about it.

**What stays.** The tester read that `roster`, `orders`, `mailbag` and `spending` are written again only at a restart or at their next change. That was not tried.

**Test.** Its script.
