# W35: a rename that no scan saw leaves other bytes the latest

**How it showed.** A watched file was moved away, other bytes were `put` under its name, and it was moved back. The name went on reading as the `put`.

**Cause.** To a scan, a file that has been away and back looks like one whose permissions were set.

**Fix.** `put` is there at the moment that tells them apart. If a name has a cursor and its file is absent, `put` leaves a durable note before it saves. The next scan has the file claim its name again.

**Test.** `a_file_that_was_away_while_its_name_was_put_is_the_latest_once_it_is_back`. Without the fix the name goes on reading as the `put`.

**Cost.** Each `put` on a gateway that has watched reads the cursors' file once.

**Attacked.** An upload through S3 left no note. It now does, at the same cost (`a_file_that_was_away_while_its_name_was_uploaded_is_the_latest_once_it_is_back`).

**What cannot be told.** For another disk there is no cure, because two histories leave the same evidence. In both, an image is taken, the card goes on to save other bytes under the name, and then
the image is put back beside a copy of the file as it was. In one the logger had renamed the file away and back, so it is the last write. In the other the copy is from a backup, so it is not. The cursors, the file's bytes and time, and
all that was published are [the same in both](../histories.md#a-rename-that-no-scan-saw).

**Attacked again.** After a multipart upload and a kill, the file that came back was the latest.
