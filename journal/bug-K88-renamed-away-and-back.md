# K88: a file that is renamed away and back reads as another card's

**Found by** the model of histories, and reproduced on real processes. The bug is open.

**Cause.** The restored card finds its file as the image had it, and [saves nothing](histories.md#a-rename-that-no-scan-saw). So no reader can tell that the card was ever put back.

**What could be done.** Only the gateway can give the evidence. Once it learns that its card was put back, it could save an empty part for each file whose `ctime` has changed, naming nothing that it has heard. Readers would make a conflict of that.
