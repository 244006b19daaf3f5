# ford10: `sync` on a new archive exits 0, though it holds nothing

**Who found it.** A model tester found it, by reading the code that decides whether a node has caught up.

**How it showed.** The class is WRONG. A new archive joins while the other archives' buckets have an outage. Every setting is the default.
After about four minutes `sync` there exits 0, while the archive holds 0 objects of 3. Its state was `catching_up` in most plays, and `ready` in one.
Its status does have `below_three` and `audit_failed`, but a script that goes by the exit code takes the copy for whole.
It breaks P4, on which step 1 of "Retiring an archive" relies. I did not try whether `remove` would then refuse.
It showed in 5 of 7 plays, and the control passes. In a play that missed, `sync` timed out after 400 s.
When the holders were switched off instead, before or during the fetch, `sync` rightly did not succeed.
In one play by hand, a laptop with `keep = "all"` also exited 0 from `sync` in such an outage, and held nothing.

**Cause.** The new archive discounts each source that leaves its requests unserved (`crates/sync/src/follower/audit.rs:386`).
`must_wait_for` (`crates/sync/src/follower/refill.rs:84`) waits for an announced run only if an archive that counts has it, or some archive is not live.
A discounted archive is live and does not count, so the run is given up. `has_fetched` in `follower/catch_up.rs` likewise takes it for gone. The causes come from reading the code.

**Fix.** Such an archive is [excused](ford9-outage-of-the-buckets-stops-every-write.md). A refill still waits for the announced runs that it claims. So does `sync`, for whatever three archives have claimed, so that no one liar can hold it up.

**What it leaves.** Sources that were disproved, or that do not say why they serve nothing, are given up as before.

**Cost.** `sync` waits for as long as the outage lasts, or until its timeout.

**Test.** `testing/known/settled/ford10_sync_of_a_new_archive_exits_0_without_the_data.py`, which is heavy, since a right answer is a timeout of 400 s.
