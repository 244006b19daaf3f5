# W47: a loss at the end of a log was forgotten once an image filled its position

**How it showed.** The newest version of a file rotted on a gateway, and reads exited 3. The card was replaced with an image, and saved another file. A read then gave the older version, with exit 0 and no word.

**Cause.** Only a report tells of such a loss, by a position that the log does not reach. The image's own objects reached it.

**Fix.** If a later visit has overruled a signed loss, and no hole explains that loss, the last position before it counts as lost (`hole_that_was_filled`).

**Test.** `a_loss_at_the_end_of_a_log_stays_lost_when_an_image_fills_its_position` gets the older version without the fix.

**Cost.** An image that sends the lost object ends the loss only if the first card had sent something after it, since a new save would otherwise look the same. `write-off` does.

**Still open.** A report does not say where its losses are, or which disk made it. So an earlier hole passes for this loss, and a courier's report from the image passes for an old one, and overrules nothing.
A signed field for the last lost position would end both. There was no time to build it.
