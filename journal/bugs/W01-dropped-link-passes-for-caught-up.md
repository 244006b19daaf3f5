# W01: a refilling archive called itself caught up after one pause

**How it showed.** An archive with an empty disk was paused for 25 s, or lost its link, while it refilled. From then on it was `ready`, its
`sync` exited 0 with a third of the data, and readers that were near it got old versions or "not found".

**Cause.** `catch_up.rs` dropped what it was waiting for from an archive as soon as that archive's connection or heartbeat went.

**Fix.** What an archive tells readers, and its `sync`, now rest on `follower/wholeness.rs`, whose targets outlive connections: see
[W02](W02-archives-vouch-without-proof.md). And no archive or analyst gives a target up while it hears no archive at all, since the link
that failed is then its own.

**Test.** `a_link_that_drops_in_mid_refill_is_no_proof_of_having_caught_up`, in `testing/attack`. Without the fix the archive is `ready` with nothing fetched.

**Cost.** See W02.

**Attacked.** The laptop's half had no test, and now has `a_laptop_whose_link_drops_while_it_fetches_has_not_caught_up`. It held.
Read for a heartbeat that overtakes its list on a new connection: `Follow` always goes before the first ping.

**It came back,** when announcements replaced `wholeness.rs`. A model that replayed old bugs on real processes saw a new archive call itself `ready` with a third of the data, in 2 runs of 10.
An archive was refilling only while a *live* archive had something announced that it lacked, and with its own link down none is live. It now stays `catching_up` if it lacks something announced and hears nobody
(`an_archive_that_lacks_what_is_announced_does_not_become_ready_by_losing_its_link`). That costs nothing. We did not trace how its first wait, for what the others claim, had ended early in those runs.
