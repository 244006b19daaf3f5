# ops10: a replaced gateway beside a camera listed a renamed log twice

**How it showed.** A model that tested the operator's tools found it. While the gateway was dead, 70 pictures were taken and the log was renamed. Its first 300 rows were then in two files, in silence.

**Cause.** Only the first 64 later files were compared with the log.

**Fix.** Up to 4,096 of the files that were written between the log's last row and its successor are asked how they begin.

**Cost.** A laptop fetches the start of each of those once.

**Test.** `a_log_that_was_renamed_between_two_cards_is_found_behind_many_pictures`.
