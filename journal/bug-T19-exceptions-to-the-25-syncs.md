# T19: a gateway could take more than 25 syncs to hear of a removal

**How it showed.** A thief admitted 400 archives that never answer. An honest one that came later was the only one in reach with the removal, and the gateway had not heard after 25 syncs. The rest was found by reading.

**Cause.** Addresses beyond the first 64 shared four turns a sync. Two calls that were cut used up a turn. A gateway that boots from an image never left that image's turn. Nothing told an admin of a gateway that had not heard.

**Fix.** Nothing tells a thief's addresses from honest ones, so each is now asked once in 24 syncs, with 128 calls at most at a time. Only those that a restatement has left out still queue.
A call to one of the first 64 that ends within 20 s and 32 KiB, without its records, is not counted, and is made again at every sync. Beyond that size a removal is sent ahead of its past.
A gateway that stays running asks the first 64 at each start, whatever its disk says. Archives and laptops raise `removal_unheard` for each gateway, of any release, that lacked a removal when it was last seen, over 25 hours ago.

**Test.** `each_of_a_thousand_more_archives_is_asked_within_the_bound_and_no_sync_has_much_more_than_its_share`, `thousands_of_archives_are_called_a_few_at_a_time`, `an_archive_whose_calls_are_cut_at_once_is_called_at_every_sync`
and `an_idle_gateway_asks_for_every_answer_at_its_start_only_if_it_stays_running` each failed with its rule taken out. `a_gateway_that_has_not_heard_of_a_removal_within_a_day_is_named_until_it_has` covers the alert's rule.
The test that a thousand more archives make no sync much dearer now holds once they are left out, since it cannot hold beside the bound before that.

**Cost.** Until a restatement, each address that a thief has admitted costs every gateway a dial a day: a few SYNs, or about 2 kB if it answers. A thousand that answer are 2 MB a day, where the most was 330 kB.
One of the first 64 that cuts every call costs a handshake, and up to 32 KiB, at each sync.

**Still open.** A gateway that runs only to sync, and boots from one image each time, asks the same few addresses and one by chance. It asks the first 64 before it publishes, but not the rest.
Beyond the first 64, a thief's names that never resolve can still use up an honest name's turn, and so can two calls that are cut. A gateway of the first release keeps its own rules.
A restatement that is lost after a gateway was shown it still takes a visit, since an older one, which a thief can replay, must not end the wait. The alert rests on what running archives remember.
