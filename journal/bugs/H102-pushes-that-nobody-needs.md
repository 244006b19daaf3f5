# H102: a thin line went on sending first copies that their archive already had

**How it showed.** CI found it. `thin_archives_that_alone_have_the_data_are_not_drowned_by_those_that_want_it` took 56 simulated seconds, against a limit of 52. Five other seeds took 43 to 47.

**Cause.** On a thin line a push can wait for minutes. It was withdrawn only if its relay ended with three receipts, and still knew of the push. A relay also ends when its gateway hangs up or asks afresh.
In that run one of the three archives that had the data spent 45 s, and 3.7 MB, on pushes to a single partner, ahead of all that the other 17 asked for. Which change made that seed meet this was not traced.

**Tried, and not kept.** The first guess was that too many archives ask for the same batch. Spreading their requests over four gaps gave 48 s, and saved other seeds 1 to 4 s. That was not the cause.

**Fix.** A push that still waits is withdrawn once its partner comes to claim the batch, whatever has become of the relay. If the relay is open, the partner is asked to sign instead.
A partner that claimed the batch all along has said that it lacks it, and keeps its push. The seed took 44 s.

**Test.** The one above, unchanged. `a_push_that_waits_is_withdrawn_once_its_partner_has_the_batch_even_if_the_relay_is_over` came with the rule.

**Cost.** If such a partner cannot sign after all, its push goes to the back of the queue.

**Attacked.** In one run on real processes, six archives dialled through lines of 150 kB a second, while three gateways were each killed eight times in mid-upload. Every `sync` ended, each archive had all 72 objects after 51 s, and all read back right. The tester did not count how many pushes were withdrawn.
