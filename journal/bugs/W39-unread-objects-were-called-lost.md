# W39: objects that could not be read yet were called lost

**How it showed.** A card failed its reads for a while. Readers were told that its objects were lost, and to write them off. Then they arrived.

**Cause.** Rot and read errors left the same hole in the log, and the same report.

**Fix.** That a hole is lost now takes its gateway's word: a signed report, or a batch of a later disk. The report says where objects are *kept*. Any other hole that a gateway has gone past is *held up*.
A read still exits 3, since it is known to lack something, and `write-off` still ends that, for a card that is beyond cure.

The script then showed a second fault. Each `sync` cut short the rest between two tries of the card, and doubled the next, so that after half a minute of syncs the next try was an hour away. A rest is now no longer than the trouble has lasted.

**Test.** `what_a_card_cannot_read_for_now_is_held_up_and_is_lost_only_once_its_gateway_gives_it_up` is told "lost" by the program of 30c94f91.
`syncs_during_read_errors_do_not_put_off_the_next_try_for_long` is for the second fault.

**Cost.** A report gains `kept`, of about 20 bytes, while anything is. Rot is called held up until its report has come, and while it lies between objects that cannot be read. The code of such a doubt is `unsent`.
