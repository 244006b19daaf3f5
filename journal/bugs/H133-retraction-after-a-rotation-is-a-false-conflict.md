# H133: retracting a rotated log's last row makes the live log warn of lost rows

**The warning no longer exists.** It went with the search for lost rows, when [each file got one key](../one-file-one-key.md). Its script [has been played on the new watcher](K85-scripts-deleted-unplayed.md), and is in `testing/known/settled`.

**How it showed.** A tester who attacked [W189](W189-retracted-row-takes-the-name-along.md) found it. While the gateway was stopped, a log gained a bad row and was rotated. An admin retracted that row.
The rotated name read rightly, but the live log warned that it lacked rows, until `settle`. It did so before W189's fix too.

**Cause.** The search for rows that have dropped out of a name wants a part under the new name that is shown (`Rivals::is_renamed_after`). The only such part is the retracted one.

**A fix that was undone.** It counted what stands in for that part too (`b0da875`). But if the rotated file was then cut back or begun again, neither name warned, though good rows were in neither. The new name's own searches know nothing of a stand-in.
A false warning is better than that silence. A whole fix would teach `before_start_of` and `cut_off` of stand-ins as well.

**Test.** Its script in `testing/known/settled`.
