# W142: the backlog of a clone that still runs is called lost

**This bug ended** when gateways began to sign their losses in their logs. What follows is from before that.

**How it showed.** A tester of the recorded check found it, in seed 974106 of `testing/together`. Two copies of a gateway each had a backlog. For a moment a read said that some objects were lost with a card that had been put back. They all arrived.

**Cause.** When one copy publishes after the other, it takes over, and what the other had yet to send is given up (`is_left_behind` and `take_over`, in `reader/whole/holes.rs`).

**Why no fix is possible.** Take a card that dies in the midst of its backlog, and is put back from an image. Take another that only loses its link there, while a copy of it runs. Until that link returns, every other machine gets the same bytes in both cases.
In the first, "on the way" would be false for ever, and no `write-off` would end it. A reader has to say the same in both.

**What was done.** The warning now adds that the objects may yet come, if the card was only copied and both copies run. It ends when they do come. `a_new_card_that_has_saved_nothing_gives_up_the_backlog_of_the_last` checks both.
The model of `testing/together` has no excuse for it, so that seed still fails now and then.

**Test.** Its script in `testing/known`.
