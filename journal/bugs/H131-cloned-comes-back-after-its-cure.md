# H131: the cure for `cloned`, followed to the letter, brought the alert back

**How it showed.** A tester of operators' tools synced the copy, deleted it, and ran `write-off` on the other, as the handbook and the alert said. That gateway's next save raised `cloned` again, with no clone left. That breaks P20 and P114.

**Cause.** The cure lacked a step. The gateway had yet to hear of the copy's last batch, which then counted as another turn.

**Fix.** The alert and the handbook now say to run `sync` before `write-off`. The gateway itself is as it was: it cannot tell a batch that was saved before the cure from one of a copy that still runs. So a `write-off` with no `sync` may still have to be run twice.

**Test.** `the_cure_that_the_alert_about_a_clone_gives_ends_it_for_good` runs the commands that the alert names. With the earlier words, the alert came back.

**Cost.** One more command.

**Attacked.** The new cure ended the alert 59 times of 59.
