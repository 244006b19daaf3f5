# pool3: a restored card is retired beside the backlog that it reported

**Who found it.** A model that attacked the later fixes, on real processes.

**How it showed.** A gateway's card was put back from a backup. It saved a picture and reported that at a visit, over a slow link. `remove --not-stolen` exited 0, and `get` said only that the name was not found.

**Cause.** `Reports::unsent` takes from the reported backlog the positions of every listed run. The restored card uses the lost card's positions again, so the other side of the fork passes for it. That is as old as the fix of tide12. Since [fresh9](bug-fresh9-announced-file-taken-for-unsent.md), announced runs do the same, so it now also happens while the other side's holders are dark.

**Not fixed.** A report could name its backlog's last batch, so that only runs on that chain count as its arrival.

**Test.** Its script in `testing/known/bugs`, which is expected to fail. `--dark` is the form that fresh9 added.
