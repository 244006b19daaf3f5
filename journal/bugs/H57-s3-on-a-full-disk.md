# H57: S3 stopped a start on a full disk

**How it showed.** In the recorded check, a node that serves S3 exited as it started on a full disk. That breaks P26.

**Cause.** Each start deleted `data/multipart`, and failed if it could not make that again.

**Fix.** The folder is made when a part is uploaded, so a full disk refuses only that part.

**Test.** In `a_gateway_that_serves_s3_starts_with_no_room_for_the_folder_of_its_uploads`, the gateway exited without the fix.

**Cost.** None.

**Attacked.** A tester ran the first script again, and it passed. Reading the change showed nothing more.
