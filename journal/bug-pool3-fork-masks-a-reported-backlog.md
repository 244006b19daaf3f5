# pool3: a restored card is retired beside the backlog that it reported

**Who found it.** A model that attacked the later fixes, on real processes.

**How it showed.** A gateway's card was put back from a backup. It saved a picture and reported that at a visit, over a slow link. `remove --not-stolen` exited 0, and `get` said only that the name was not found.

**Cause.** `Reports::unsent` takes from the reported backlog the positions of every listed run. The restored card uses the lost card's positions again, so the other side of the fork passes for it. That is as old as the fix of tide12. Since [fresh9](bug-fresh9-announced-file-taken-for-unsent.md), announced runs do the same, so it now also happens while the other side's holders are dark.

**Not fixed.** These were weighed against the code, and none was built.

| Option | Why not |
|---|---|
| A report names its backlog's last batch. | A backlog has no batch yet. Batches are cut as they are sent. |
| It names its last object, and the removal fetches the batches at that position. | This is the cure. It adds bytes to every report and letter, and a read of the outbox to every visit. It also needs an answer for a batch whose holders are dark. |
| What was listed before the report came does not count as its arrival. | A gateway whose receipts were lost, or are still with a courier, reports the same. Its removal would be refused until it visited again. |
| The gateway says that it has found a fork. | It finds that only as it cuts a batch, after its report, and never in a log that it holds back. |

**Test.** Its script in `testing/known/bugs`, which is expected to fail. `--dark` is the form that fresh9 added.
