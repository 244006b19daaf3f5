# client17: rclone kept the first of two uploads in one second

**How it showed.** A model that tested the clients found it. Both had one size.

**Cause.** Only files that had not come through S3 got a time of their own.

**Fix.** Uploads get one too.

**Test.** `rclone_fetches_an_upload_that_has_the_size_and_the_date_of_the_last`.
