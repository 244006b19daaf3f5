# W70: a read error that passed dropped deleted rows from their name

**How it showed.** Under `--watch-delete` and with no link, a gateway's card failed its reads for two seconds. Every part arrived, but the name gave 99 of 5,599 bytes, with a lasting warning. A tester who recorded what clients sent and got back found it.

**Cause.** The watcher parts a file from the deleted ones before it if those may be lost, or the name would have a gap for ever. It counted what was only unread as lost.

**Fix.** It tells the two apart (`watch/losses.rs`). For what is only unread, it saves the file again after the same deleted rows. They stay under suspicion until all can be read, and the file is parted from them only if something has rotted or is written off.

**Test.** `deleted_rows_stay_in_their_name_while_the_outbox_cannot_be_read_and_leave_only_if_they_are_lost` failed without the fix.

**Cost.** If a sector never reads again, such a name has a gap until `write-off`. The cursors' file gains two fields.

**Attacked.** A sector under the deleted rows stayed bad through a kill, with the present file kept or deleted. Reads stopped meanwhile. Once it read again the name was whole, and after `write-off` it had the later rows, with a warning.
