# L06: `--watch-delete` trusts the cache, and not the card

**How it showed.** A card stored a part wrongly. The read-back passed, the file was deleted, and the rows were lost at the next boot.

**Cause.** The kernel answered the read-back from its cache.

**Fix.** `Node::verify_saved` first drops the cache of every file of the outbox. If it cannot, nothing is deleted.

**Test.** `a_file_whose_part_the_card_has_stored_wrongly_is_saved_again_before_it_is_deleted` spoils the image under a mounted outbox. Without the fix the rows never arrive.

**Cost.** After a deletion, the backlog is read from the card when it is sent.

**Attacked.** A byte near the end of the outbox's log was flipped on the card, after a kill and a start, with no archive up. The file was deleted, the card mounted again, and every row arrived.
