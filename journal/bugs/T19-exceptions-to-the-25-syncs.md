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

**Attacked.** A gateway that ran only to sync, and booted from one image each time, asked the same few addresses for ever, and none that was admitted after the image was made. Its schedule now has the time of its last sync, and the age of its folder.
A start also takes the turns that have come since by the clock, and all of them if the folder is a copy or the schedule is missing. It then asks each address that it learns of during that sync too
(`a_card_that_is_a_day_old_or_a_copy_asks_every_archive_at_its_start`, which asked 14 of 106 before). The script, which copied the folder, then found all well, and now keeps the folder as an image of the card's blocks would.
A gateway's first start, and one after a day off, so costs a day's witnesses, and so does each boot from an image that old: about 2 kB for thirty archives, a dial to each that is dark, and 2 MB for a thousand of a thief's that answer.

**Two more fixes.** A gateway that booted from one image, and whose clock did not show its age, never asked most addresses beyond the first 64. Such a start now also asks each of those with a chance of one in 24, and so each that it learns of
(`a_gateway_that_boots_from_one_image_with_a_stopped_clock_comes_to_ask_every_later_archive`). That doubles what those addresses cost a gateway whose starts come less than an interval apart by its clock. It costs nothing among 64 or fewer.

The search for eclipses found seed 5002872, at commit 47f9e154. A thief had removed the honest archives, and admitted a hundred that never answer, so a round took about 315 s, with an interval of 60 s, and the turns fell behind.
A round that outlasts several intervals now leaves their turns to the next (`a_round_that_outlasts_several_intervals_leaves_their_turns_to_the_next`). So a link that was down for a day costs a day's witnesses afterwards, as a start does.
Later changes of timing had hidden the fault in that seed, so only the test shows it. Both tests failed with their rules taken out.

**Calls that are cut.** Two that the radio cut used up the turn of an address beyond the first 64. Four such calls at each sync are now not counted either (`so_are_a_few_junior_ones_but_not_a_thiefs_hundreds`, which failed before).
The script then found all well, and now has the thief's archives cut their calls too. It costs up to four more handshakes at each sync, and 32 KiB for each.

**No fix is possible** for a gateway of the first release. It takes no calls, and dials only until an archive serves it. Let that archive, and those whose answers it passes on, lack the removal or be a thief's.
The gateway then sees just what it would if there were no removal, and never speaks to an archive that has it. So nothing that those do can reach it. If archives that lack a removal turned such gateways away in case there is one,
none could publish, and a thief's would not do it anyway. Archives that have the removal raise `removal_unheard`, if they know of a visit.

**Still open.** A gateway that boots from one image for each sync, and whose clock does not show the image's age, comes to a given later address within 25 syncs only two times in three. It asks the first 64 before it publishes, but not the rest.
Nothing tells it from any other gateway that runs only to sync, so the only way to keep the bound is for all of those to ask every address at every sync. We have not done that, since a thief's thousand archives would then cost each 48 MB a day.
Beyond the first 64, a thief's names that never resolve can still use up an honest name's turn, and so can two calls that are cut, if four of a thief's cut theirs at the same sync. Not counting those turns has the same price.
More threads for lookups would only take more names to fill.

A restatement that is lost after a gateway was shown it still takes a visit. It is not enough that another has come, and that the lost one lists every member: that other may be an older one, and the thief can afterwards
show the admission of his laptop, which lay between the two. A restatement would have to name the one that it replaces, and we have not built that. The alert rests on what running archives remember.

An archive that is shunned for spending a gateway's budget (A09), and has spent its share for records too (T27), cannot show it a removal of more than 40 KiB in a call. T24 and T28 closed the easy ways in which a thief could bring that about.
A frame cannot be checked before its end, so the cure would let a hostile archive spend half a megabyte on each call.
That case was found by reading, and has no script. The others that are still open each have one in `testing/known/bugs`.
