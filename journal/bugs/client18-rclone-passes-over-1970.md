# client18: `rclone --update` kept a thief's bytes

**How it showed.** A model that tested the clients found it. It never asked for the doubtful file.

**Cause.** That was dated 1970, and so older than any copy.

**Fix.** rclone is told the year 9999. The present would not do, since a thief chooses its files' dates.

**Test.** `no_client_passes_over_a_doubtful_file_or_folder`.
