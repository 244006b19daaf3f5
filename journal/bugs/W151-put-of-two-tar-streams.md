# W151: `put --tar` hid or dropped a file of a second stream

**How it showed.** A tester of the clients found it, with no fault. `put --tar a.tar b.tar` saved two files under one name, and `cat a.tar b.tar | put --tar -` never saved the second. Both exited with 0.

**Cause.** The check of names left tar streams out, and nothing looked behind a stream's end marker.

**Fix.** `put` fails at a name that an earlier stream had, and if anything but zeros follows the marker.

**Test.** `no_file_of_a_second_tar_stream_is_dropped_or_hides_one_of_the_first` failed without the fix.

**Cost.** With several streams, their names are kept in memory. `put --tar -` reads its input to the end, as `tar` does, so its writer must close the pipe.

**Attacked.** A tester reran the first script, which did not show the bug. A name written as `./NAME` in the second stream, and one stream given twice, are refused. A stream with a megabyte of padding is taken.
