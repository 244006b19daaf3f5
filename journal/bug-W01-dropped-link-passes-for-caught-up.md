# W01: a refilling archive called itself caught up after one pause

**How it showed.** An archive with an empty disk was paused for 25 s, or lost its link, while it refilled. From then on it was `ready`, its
`sync` exited 0 with a third of the data, and readers that were near it got old versions or "not found".

**Cause.** `catch_up.rs` dropped what it was waiting for from an archive as soon as that archive's connection or heartbeat went.

**Fix.** What an archive tells readers, and its `sync`, now rest on `follower/wholeness.rs`, whose targets outlive connections: see
[W02](bug-W02-archives-vouch-without-proof.md). And no archive or analyst gives a target up while it hears no archive at all, since the link
that failed is then its own.

**Test.** `a_link_that_drops_in_mid_refill_is_no_proof_of_having_caught_up`, in `testing/attack`. Without the fix the archive is `ready` with nothing fetched.

**Cost.** See W02.
