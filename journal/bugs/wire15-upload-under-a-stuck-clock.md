# wire15: rclone kept an old upload under a stuck clock

**How it showed.** A model that tested the connectors found it. Each version came with the same `x-amz-meta-mtime`.

**Cause.** That went back as it was.

**Fix.** For rclone, its fraction comes from the version's id if the name has several. A machine's own uploads keep theirs, or rclone would send them again.

**Test.** `rclone_fetches_an_upload_that_has_the_size_and_the_date_of_the_last`.
