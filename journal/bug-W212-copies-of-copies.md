# W212: a follower repeated the rows of restored cards

**How it showed.** A script of random wipes and restores found it. Twelve restores printed 97 rows for 16.

**Cause.** Each card's copy was compared only with files that the bookmark had passed, and [those were often not the right ones](following-rows.md#copies-of-copies).

**Fix.** The follower's [memory of dated rows](bug-client13-each-version-printed-whole.md) also leaves out a row that another card has at the same offset under the same name.

**Still open.** Rows with no date can be repeated, and so can those that a logger copies to another name.

**Test.** `the_rows_that_card_after_card_saves_again_while_nobody_follows_are_given_once`.
