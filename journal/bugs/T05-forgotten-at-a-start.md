# T05: a gateway that had forgotten a removal published to the removed laptop

**How it showed.** A gateway took a removal, and its card was put back from an image, or had refused the write. After the start, three of the thief's archives cleared it, with honest ones in reach.
In a second script, the three that it could reach were honest, and parted from those that had the removal.

**Cause.** `Session::is_cleared` wanted any three archives, and witnesses were asked only when they were due.

**Fix.** `publisher/clearance.rs`: after a start, no page leaves until each of the first 64 addresses has answered, or has been dialled in vain. A gateway that stays running names them in its first visit,
so that a later split does not stop it. One that runs only to sync names them if it has something to publish. A run is marked on the card at its start. Among six or more archives, a start that finds the mark also waits for more than half of the archives, with no time limit, and keeps the mark until they have answered.
A laptop does not wait for that, but is shown a removal ahead of junk, as a gateway is. Later archives take the places of retired ones among those that are asked
(`an_archive_that_came_after_many_that_are_retired_is_asked_after_a_start`).

At first that wait lasted five minutes, or 25 syncs. But time proves nothing.

**Test.** `a_gateway_whose_card_is_put_back_hears_its_witnesses_before_it_publishes` and `after_a_run_that_did_not_end_cleanly_no_page_leaves_until_most_archives_have_answered_however_long_that_takes`,
`with_half_the_archives_gone_no_number_of_starts_lets_a_page_out_but_removing_one_does` and `a_laptop_is_shown_a_removal_ahead_of_junk_unless_its_release_would_hang_up_on_that`. Each failed with its rule taken out.
With `skip-clearance` planted, the search for sieges finds a page that opens to the thief.

**Cost.** A start of `run`, or the first upload of a command, takes an answer from every archive, about 2 kB for thirty, and a dial to each that is dark or removed. A dial that hangs holds the page for four seconds
and six round trips. Each run makes and deletes an empty file. Among six or more archives, a gateway that starts after an unclean stop while half of them are out of its reach goes on saving, sends nothing, and raises `too_few_answer`.
That lasts until they are back, or an admin has removed those that are gone. One that was running already goes on. A thief who admits as many dark archives as there are honest ones gains that outage, until they are removed.
`Hello` has a new last field, since an older laptop would hang up on a removal that is sent ahead.
A gateway's own archive may be a thief's, so a link that fails just as the dials are made counts as archives that are out of reach.

**Attacked.** A laptop whose disk was put back had no such wait, and on real processes the removed laptop read what it published through three of the thief's archives. Its first page now waits until each senior
address has shown its heads, or a dial to it has failed (`a_laptops_first_page_waits_until_each_archive_has_answered_or_cannot_be_reached`, which failed before). That costs it four seconds after each start if a dial hangs,
up to two if one is refused, and 20 if an archive declares records and does not send them.

A gateway whose card refuses a removal now calls every senior address at once, and so leaves the removal with each archive in its reach. After a restart, any of them stops it. That costs a handshake with each
(`a_gateway_whose_card_refuses_a_removal_calls_every_archive_once_to_leave_it_there`, which failed before).

**Attacked again.** The mark was a small file that was queued for the next commit, and whose failure was only logged. So a run on a full card was never marked, and after a power cut its next start published on the word of half.
It is now an empty file, made durably before the first dial (`a_run_on_a_full_card_is_marked_before_it_hears_anything`, which failed before). That costs each start of a gateway two fsyncs. A card that has no inode left still goes unmarked.

A full card also refused the note of a removal that had been shown ahead of its past. On real processes, `removal_awaited` was gone after a restart. Publishers now keep 8 KiB in reserve for those notes, and the alert stayed
(`a_removal_that_is_shown_to_a_full_card_is_still_awaited_after_a_restart`).

A removed admin's archive stopped a laptop's publishing with a false removal. Reads went on, and a restatement made on that same laptop ended it. We could not refute the proof below, but the README claimed more than it gives.
All six honest archives had an admin's removal, and a gateway that was put back to an unclean stop could reach only three of the thief's. It waited, until the thief removed the six, and he then read what it published.
An honest admin who removes six archives that are gone for good leaves the same evidence. Asking for the phrase there would not help, since a thief can as well admit seven beforehand.

**No fix is possible.** What is left is a publisher that can reach none of the archives that have the removal, if those are fewer than half, if its card is an image of a clean stop, if it is a laptop, or if the thief is an admin. Take these two histories:

1. North sends the gateway ben's removal. The card refuses it and the power is cut, or the card is later put back from an image. North stays parted from the gateway and from the other archives, for as long as we please.
2. There is no removal. The same power cut, or the same image, and north is gone for good. No admin opens a laptop.

The card has the same bytes in both. A mark does not help: one that is written before the news, such as "I am talking to north", is on the card in the second history too, and one that is written after it is refused, or
is not in the image. The other archives and ben see the same too. So the gateway does the same in both, at every moment.

In the second, P6 wants its data to reach the archives without help, and B12 and P14 say that the loss of one archive is no excuse. That sets no deadline, but it must happen at some moment. P5 and P94 then let ben, who is a member, read it,
so sealing it to fewer readers is no way out. Let the first history's split last beyond that moment, and ben reads it there too, against B7 and P78. Only waiting for every archive would keep B7, and then one lost archive would stop each station at its next start.

The same argument holds for any number of lost archives, so a line has to be drawn, and we draw it by the evidence. A card with the mark may have lost something, so B7 comes first, and the data waits for more than half.
An image of a clean stop is, byte for byte, a card that has lost nothing, and an empty one is a new gateway's. We built the wait for those too. But then no gateway that runs only to sync could replicate to three of six archives,
against P6 and the three answers of P25, and `a_disk_that_publishes_where_its_predecessors_are_unknown_wins_and_its_next_write_is_certain` rightly failed. Laptops keep no mark: that is a choice, and the proof does not force it.
A thief who is still an admin in the publisher's roster can change who counts as an archive, as an honest admin must be able to.

**Later.** Since the lists, a start hears every announced removal. The rest is in the threat model. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.

**Later still.** A model reproduced both cases on real processes. A clean stop no longer spares a gateway the certain read, and [the mark decides nothing](../one-start-check.md). So no announced removal is missed
(`a_gateway_that_starts_where_no_read_is_certain_sends_nothing_however_it_stopped`, `after_a_clean_stop_too_a_page_waits_for_a_certain_read`). The cost is that a gateway which starts on the small side of a split sends nothing there.
A removal that is not announced can still be forgotten, and the two histories above show why.

**A second reader** tried to break this proof, and could not. Sealing to fewer readers after a start would lock out honest ones, and asking more archives does not reach one that is cut off. It is now a stated limit, and its script in `testing/known/bugs` has gone.
