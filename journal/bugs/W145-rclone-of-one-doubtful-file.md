# W145: `rclone copy` of one doubtful file kept an old copy, and succeeded

**How it showed.** A tester of the clients found it. A logger's file had been begun again empty, so a `GET` gave 409. `rclone copy` of that one name printed nothing, exited 0, and left its old copy. That breaks P51.

**Cause.** The `HEAD` of a doubtful file is refused if the file is empty, or if its `GET` would give 503. rclone takes any failed `HEAD` to mean that the key is a folder. It listed that, and found nothing to copy.

**Fix.** If rclone lists `NAME/`, and there is no such folder but a file `NAME` whose read fails, the listing fails in the same way (`Bucket::expect_folder`). That covers every reason for which a `HEAD` is refused, for as long as it lasts.

**Test.** `rclone_does_not_take_a_file_whose_head_is_refused_for_an_empty_folder` fails without the fix.

**Cost.** One more look in the catalog for each page that rclone lists.

**Attacked.** A tester read the change, and played its script again, which passed. No other fault was tried.
