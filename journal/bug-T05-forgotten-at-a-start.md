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

**Still open.** A gateway that has forgotten a removal, and can reach no archive that has it, publishes in the end. The second script watches for 20 s, and so passes, but after five minutes its gateway would publish.
We first built a wait for most archives that lasted 25 syncs. Two tests of thin lines failed, rightly: they kill a gateway and then give it three archives of twenty. That gateway's card is the same, byte for byte, as
one that refused a removal, and so is all that it can hear. So no rule publishes in the one case and not in the other. Even a majority would not do, since those that have the removal may be fewer.
