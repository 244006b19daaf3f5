# W116: a loss on a card that was put back gave the older version in silence

**This bug ended** when gateways began to sign their losses in their logs. What follows is from before that.

**How it showed.** A tester of the operator's tools found it. A gateway's card was put back from an image, and saved a name. That rotted, and was reported. `get` gave the version that the original card had saved after the image was taken, with no warning.
In a second form, another image was put back after the loss. It sent an older save of that name, at a later position, and that was given.

**Cause.** Positions and eras were taken as proof that a version was later than a loss, across lives that do not follow each other.

**The first fix** placed a loss on the present card, if its report named it, and another card had used later positions.

**Attacked.** A developer who had not written it ran the tester's script, which passed, and then the tester's random histories on real processes. The second form broke it, since the card that had the loss is then no longer the present one.
No rule of positions or eras can do better. A card that saved before the loss and was put back after it sends just what one does that saved after it.

**Fix.** A version is later than an object that its gateway has named as lost only if lives prove it (`follows`, in `resolve.rs`). Either they put both on one disk, and then positions count. Or the version's disk had heard of the loss:
an archive shows it at a visit, a courier's file has it too, and the next life names a dot for it. That took the place of the first fix, and of two other rules that placed such a loss by eras.
An object whose capsule has rotted with it is now put in its life by the object after it.

**Test.** `what_an_image_loses_may_be_later_than_all_that_its_original_saved` and `what_an_image_had_not_sent_may_be_earlier_than_what_another_has_lost` got the older version without the fix. Each goes by radio, and then by courier.
`the_loss_of_a_new_cards_first_object_outlasts_its_alert_and_that_card` had expected silence for what a new card saved before its first visit, which nobody can know to be later. It now expects a warning for that, and silence for the next save.
Of 340 random histories on real processes, one gave an older version in silence. An importing gateway had dropped the report that named the loss, which [H73](H73-courier-only-image-keeps-its-alert.md)'s last fix has since mended.
Seed 960363 of `testing/together`, in which `recover read` called a clone's later file lost, fails without the fix and passes with it.

**Cost.** What a new or restored card saves before it has synced or imported is in doubt until it is saved again. A restored card's exits 3, as the station's older files do.
A new card's did too at first, which `a_loss_that_outlasts_its_disk_stops_no_read_of_what_the_next_disk_saves` caught. It is now given with a warning, and S3 refuses it. That takes eras to show that the card is the later one. At first it did not, and so an older card passed for later than one that had only exported, which `the_loss_of_a_card_that_only_ever_exported_outlasts_the_visit_of_the_next` caught. For a card that never imports, or that runs an earlier build, that is all that it saves,
unless it has heard a batch that followed the loss. A card is sent about 130 bytes for each such loss, once and whenever its other runs change, and then begins a new capsule.

**Attacked again.** In 61 random histories and 24 orders of swapping cards, no old version was given in silence. In six of those an old card that was put back gave its old version with only a warning.

**A ninth loss.** Archives keep eight such losses for a gateway, and took one further on in the same outbox to stand for the first. An image's loss has an early position, so after eight of its original's it was dropped as it came.
A developer showed that on real processes, and the read was silent. Each now has a stamp, and the oldest goes. Cards that reported the later ones had been shown it by then. The furthest in each outbox is still never dropped for its age, so a false stamp cannot end that doubt.
`what_an_image_loses_is_not_forgotten_for_eight_earlier_losses_of_its_original` got the older version without that. It costs 8 bytes for each loss that is passed on.

**Eight late losses.** The read was still silent if eight losses further on were first heard of after the image's, from a card that had not been shown it, as when couriers' files come late.
A greater bound only moves that, and with none a stolen gateway could fill every archive's memory. But the forgotten loss is not needed. It was heard of before the one that took its place, so a card that has been *shown* that one has saved after both.
So once eight are kept, positions on one disk prove nothing, and a version's card must have been shown each (`Named::may_hide_another`). That takes no new state, and no change of format.
`nor_is_it_for_eight_that_are_heard_of_after_it` got exit 0 without that, and the script that showed it then found all well.
The cost falls on a station that has had eight losses. What it saves between a loss and its next sync or import is in doubt, as its older files are, until it is saved again.

From reading the code, and with no script, two ways are left for a forgotten loss to be later than all eight. The stamps can be in the wrong order, if archives that are cut off from each other have wrong clocks, or one lies.
And if the eight are of eight different cards, a ninth can be dropped as it comes.

**What is left.** A card that had never synced, and is put back after a later card's loss, still gives its older version with exit 0 and a warning, which breaks P40. Somebody who checked the changed tests showed that with a script, which is in `testing/known`.
No fix is possible. Take two histories, each with two new cards:

1. Card A saves `level` and is taken out. Card B saves `level`, loses it, and reports that. A is put in, and syncs.
2. B saves `level`, loses it, and reports that. A saves `level`, and is switched off. It is switched on, and syncs.

In both, A has heard nothing when it saves, and B never hears of A. So each writes and sends the same in both, but for its clock's readings, and those too if A's clock is behind in the second, as that of a gateway on a new card may be.
P40 asks for exit 3 in the first. P30 and P61 ask for A's version in the second, and P29 forbids a clock to choose. Exit 3 was tried, and refused the new card's right version. The second is what happens whenever a rotten card is replaced, so it has its answer, with a warning.

A build that names no lost object is still judged by positions, since it says nothing else. In 2 of 60 histories, what an image saved was still in doubt after it had heard of every loss. Both were so before the fix too.
A hole that batches show must also be passed by position, as in W47, since the card that left it may have lost more than it named. That warns of a true loss, and `write-off` ends it.

**Attacked once more,** before the fix for late losses. A machine of 313f794 takes a loss that is passed on for a silent visit, and that now has a stamp. With one to eight losses on each of six gateways, by radio and by courier, an archive and a laptop of that build still kept every alert, and reads exited 3.

**Attacked again.** With 7, 8, 9 or 12 late losses, all 12 runs exited 3. Over 12 losses in a row, by radio and by courier, only saves made before the card was shown the loss were doubted, from the eighth on.
