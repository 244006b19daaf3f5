# W99: a log that is begun again each day was joined to the last in silence (partly open)

**How it showed.** A tester found it with no fault at all. A logger emptied `today.csv` each morning, wrote a header, and added rows that were numbered from 0. `--watch-delete` deleted it overnight.
After three days `get` gave all three files as one, with no warning, and S3 served that.

**Cause.** A join became sure once the logger added a row. But a logger that replaces its log adds rows too. The gateway knew that the new rows went back in time, and took that only as a lack of proof.

**Fix.** A join is in doubt for good if the new file's first row is earlier than the deleted file's last (`Cursor::judge_first_row`), even if that row comes long after the header.
A time that does not begin with its year falls at each midnight or month's end, so that counts only behind a header. So does any under a name with a date. The file is then kept for twice the pause, so the next morning's is seen to replace it, and reads as itself.

**Test.** `a_log_whose_rows_begin_again_is_in_doubt_though_its_logger_adds_to_each_file` fails without the fix.

**Cost.** Such a logger's name warns from its second day until an admin settles that, and S3 refuses it meanwhile. So does that of a logger which appends, if its clock or its count of rows goes back just while its file is deleted. A cursor gains a field.

**What cannot be told.** If the rows go on in time, or have none, a logger that begins its file again leaves the same bytes as one that appends, and writes a header when it finds no file.
The second must read whole, so both are joined. The first is found out when it next replaces the file that was kept.

**Attacked.** A tester ran four days of such a logger on real processes, also with an upgrade after the first. Rows that are numbered from 0 warn. Rows with dates, and rows whose first number counts in steps of 15, are joined in silence
on the second day, and read as themselves from the third. That breaks P59 and P60, so it is among the known issues.

**Why no fix is possible.** Take two loggers. One opens its file to append, and writes a header if it finds none. The other begins its file again, with that header, after each long pause. Give them the same readings at the same times.
Once the first file has been deleted, both make a new inode and write the same bytes to it. Only the flags of one `open` differ, and those leave no trace on a file that was not there. So until the next pause ends, the gateway saves the same objects for both, and every reader
gives one answer for both. It can be the joined file, which is wrong for the second. It can be the new file alone, which drops rows of the first ([W04](W04-deleted-file-goes-on.md)). Or it can warn, and S3 refuse.

To warn would not be for one day. Only a second long pause shows what the logger does, and one that appends may have had its only pause in an outage. So each outage of over an hour would have S3 refuse the commonest kind of file until an admin settled it,
which is what W04's third fix ended, and what `a_file_that_was_deleted_in_a_loggers_pause...` and its neighbours forbid.
The only way to learn more is to leave something for the logger to find. An empty file is left the same by both, and stops a logger that looks for its file from writing a header. To keep the first file until the logger returns would keep
every finished file, since none is known to be the last of its name, and that is to give up `--watch-delete`.
