# T05: a gateway that had forgotten a removal published to the removed laptop

**How it showed.** A gateway took a removal, and its card was put back from an image, or had refused the write. After the start, three of the thief's archives cleared it, with honest ones in reach.
In a second script, the three that it could reach were honest, and parted from those that had the removal.

**Cause.** `Session::is_cleared` wanted any three archives, and witnesses were asked only when they were due.

**Fix.** `publisher/clearance.rs`: after a start, no page leaves until each of the first 64 addresses has answered, or has been dialled in vain. They are named in the first visit that has
something to publish, so an idle gateway pays nothing. Among six or more archives a gateway also notes that it is running. If it finds that note at a start, it waits for more than half of
them, for five minutes at most, or for 25 syncs if its runs are shorter.

**Test.** `a_gateway_whose_card_is_put_back_hears_its_witnesses_before_it_publishes` and `after_a_run_that_did_not_end_cleanly_no_page_leaves_until_most_archives_have_answered`.
With `skip-clearance` planted, the search for sieges finds a page that opens to the thief.

**Cost.** The first upload after a start takes an answer from every archive, about 2 kB for thirty, and a dial to each that is dark or removed. A dial that hangs holds the page for four seconds
and six round trips. After a power cut, a gateway that can reach no more than half of the archives waits five minutes. Among six or more, each run writes one small file twice.
A gateway's own archive may be a thief's, so a link that fails just as the dials are made counts as archives that are out of reach.

**Attacked.** A laptop whose disk was put back had no such wait, and on real processes the removed laptop read what it published through three of the thief's archives. Its first page now waits until each senior
address has shown its heads, or a dial to it has failed (`a_laptops_first_page_waits_until_each_archive_has_answered_or_cannot_be_reached`, which failed before). That costs it four seconds after each start if a dial hangs,
up to two if one is refused, and 20 if an archive declares records and does not send them.

A gateway whose card refuses a removal now calls every senior address at once, and so leaves the removal with each archive in its reach. After a restart, any of them stops it. That costs a handshake with each
(`a_gateway_whose_card_refuses_a_removal_calls_every_archive_once_to_leave_it_there`, which failed before).

**Still open.** A gateway that has forgotten a removal publishes in the end, if it can reach only archives that it could not reach while it knew. The second script watches for 20 s, and so passes, but after five minutes its gateway
would publish. `testing/known` shows it with no wait. No rule can close this, since these two histories leave the same evidence:

1. The gateway is talking to north. Its card stops taking writes, north sends a removal, and the power is cut. Afterwards it reaches only three archives that are parted from north.
2. The same, but there is no removal, and north is gone for good.

The card has the same bytes, whatever was noted on it beforehand, and the three say the same. In the second history it has to publish, or one lost archive and a power cut would stop a station for good.
We first built a wait for most archives that lasted 25 syncs, and two tests of thin lines rightly failed. Even a majority would not do, since those that have the removal may be fewer.

A laptop is shown no removal ahead of its past. So junk that takes its line more than 20 s can still let a page out first.
