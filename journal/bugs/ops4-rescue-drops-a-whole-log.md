# ops4: one bad bit costs a rescue a whole log

**How it showed.** A model that tested the operator's tools found it. One bit of one of a log's 40 parts had rotted in the last archive. `recover read` exited 3, and wrote none of the 3,900 intact rows.

**Cause.** A file was written whole or not at all, and the read stopped at the first bad part or gap.

**Fix.** After such a failure, `SalvagedFile::intact_ranges` reads each object, and halves a range that fails until it is down to the damaged chunk. Each intact stretch is written as `NAME@bytes-FIRST-LAST`. The Python reader writes the same for a log's sound parts. It checks an object by one hash, so it takes nothing from inside a damaged one.

**Other options.** One `NAME.partial` with the gaps left out would splice half of one row to half of another, and with zeros in the gaps a binary log would have readings of 0. Neither would say where the gap is, once the terminal has scrolled.

**Test.** `two_folders_make_up_for_each_others_rot` now also checks the two pieces of the rotten file, byte for byte. The script is in `testing/known/settled`, and `tools/reader/tests/test_damage.py` holds the Python reader to `recover read`.
