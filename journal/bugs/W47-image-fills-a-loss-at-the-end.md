# W47: a loss at the end of a log was forgotten once an image filled its position

**How it showed.** The newest version of a file rotted on a gateway, and reads exited 3. The card was replaced with an image, and saved another file. A read then gave the older version, with exit 0 and no word.

**Cause.** Only a report tells of such a loss, by a position that the log does not reach. The image's own objects reached it.

**Fix.** If a later visit has overruled a signed loss, and no hole explains that loss, the last position before it counts as lost (`hole_that_was_filled`).

**Test.** `a_loss_at_the_end_of_a_log_stays_lost_when_an_image_fills_its_position` gets the older version without the fix.

**Cost.** An image that sends the lost object ends the loss only if the first card had sent something after it, since a new save would otherwise look the same. `write-off` does.

**The rest of it.** A report did not say where its losses were, or which disk made it. So an earlier hole passed for this loss, and a courier's report from the image passed for an old one.

The outbox now notes its last lost object: the position, the life, and the least link that it can have had (`outbox/last_loss.rs`). Each report carries that under a signature of its own, so earlier builds still find the rest signed.
It stays true, so no later report overrules it, and up to eight are kept for each gateway. If other objects have that position, and none is that one, it is lost (`named_loss`). `recover read` goes by the same.
An image that sends the object itself now ends the loss. The first fix stays for the reports of earlier builds.

`a_second_loss_stays_lost_when_an_image_that_has_the_first_fills_its_position` and `a_loss_that_came_by_courier_is_ended_only_by_an_image_that_has_the_object` both got the older version, with no word, without it.

It costs about 90 bytes at each visit of a gateway that has ever lost an object, and one more read of a log in which a loss is found. If a capsule has rotted too, the life may be noted wrongly. The loss then stays though the object comes.

**What a card could not read.** Such an object was forgotten in the same way. While a gateway keeps any, its report now names the last, if it is sure of that one's life. Reads warn while another object has its position, and no longer once it has come.
`what_a_card_could_not_read_is_missed_while_an_image_has_its_position_and_until_it_comes` got the older version, with no word, without that. It costs about 90 bytes more at each of those visits.

**Attacked.** A tester played random histories of rot, write-offs, new cards and images, and found [W87](W87-loss-of-a-cards-first-objects.md). Reads of what an image saves can still stop until it has saved past its original's loss, or a laptop writes that off.
