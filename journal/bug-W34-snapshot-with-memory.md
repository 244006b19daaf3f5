# W34: a gateway that is put back with its memory gives an older version

**How it showed.** The original held five rows, gathered them, and saved a name. The copy then saved that name again. A read gave the original's bytes, with no word.

**Cause.** Readers notice two copies of one process when both publish the same link of one life. Gathering uses up links and publishes none of them, so the copy's link was disputed by nothing, and passed for earlier.

**Fix.** Where two batches give one position different links of one life, the one with the earlier links can honestly have only held rows, as an image does. If it has anything else, links prove nothing from there on, and the read warns.

**Test.** `links_prove_no_order_once_a_copy_has_saved_a_file_where_its_original_held_rows`, for either order of arrival.

**Cost.** In one order of arrival, a look through that station's rows of the catalog for each such pair of batches.

**Still open.** The copy may fill all the positions that the original used with rows, and save the name in a later batch, all with no link. No batch that overlaps then has anything but rows.
A whole cure would keep each life's unpublished links in the catalog. The script now plays that case.

**The script for what is left proves little.** It did not show the bug in any of its last six runs. It is marked as a race, and so skips. It needs a steadier form.
