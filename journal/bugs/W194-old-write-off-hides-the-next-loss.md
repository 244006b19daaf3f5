# W194: after a `write-off` and a backup, the next rot was silent

**How it showed.** A tester of operators' tools wrote off a rotten object, and copied a backup over the gateway's folder. The next unsent object that rotted raised no alert, and `sync` and `export` exited 0. That breaks P9.
One flipped bit in `outbox/written-off` did the same.

**Cause.** The alert is the count of losses, less the count that was written off. The backup took the first back, and left the second.

**Fix.** A start that finds more written off than lost forgets the write-off. That can only bring an alert back.
It goes by those two counts, so it cannot tell if as many of the backup's own objects have rotted by the first start after the copy.

**Test.** `a_write_off_of_more_than_was_lost_hides_no_later_loss` fails without it.

**Cost.** None.

**Attacked.** In 75 random rots and write-offs, with kills and a rotten cursor, no loss was silent and no alert came back. A flipped digit brings the alert back.
