# W25: `get -r` overwrote a name that differs only in case

**How it showed.** On exFAT, fetching `level.csv` replaced the copy of `Level.csv`, with exit 0.

**Cause.** Only Windows asked the disk how a name is spelt.

**Fix.** A path that exists, and that its folder lists only in another case, is refused on every system.

**Test.** `a_folder_tells_that_it_has_a_name_only_in_another_case` tests the new check alone, since the tests have no disk that ignores case. The whole command was run on exFAT, and now refuses.

**Cost.** One listing of each folder in each pass.

**Attacked.** On exFAT, `οδοσ.csv` still replaced `οδος.csv` with exit 0: those two letters share a capital. Names are now compared by their capitals too, and the test has that pair.
