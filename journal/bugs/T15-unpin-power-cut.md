# T15: unpinned files came back after a power cut

**How it showed.** After `unpin --all` and a power cut, they opened with no link.

**Cause.** The files were only unlinked, with no sync. SQLite also cut off its log and the end of its file without overwriting them.

**Fix.** The folder is renamed to one that is never opened, durably, and then overwritten and deleted. Every start finishes that, and drops what no pin covers. The layer under SQLite overwrites what it truncates. A round that was under way writes nothing once its scope has gone.

**Test.** `unpinning_overwrites_the_file_that_it_deletes_and_a_start_finishes_that` found the bytes still there without the fix. `a_power_cut_undoes_neither_a_pin_nor_an_unpin` cuts the power.

**Cost.** `unpin` takes as long as writing what it erases.

**Attacked.** One pin of two was removed on a running laptop, and the power was cut. Its file did not open, and the other pin's did. Unpinning with no link also spared the other pin.
