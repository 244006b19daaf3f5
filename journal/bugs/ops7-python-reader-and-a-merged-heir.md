# ops7: the Python reader wrote a merged log twice

**How it showed.** A model that tested the operator's tools found it. After a gateway was replaced, it wrote the old card's `today.csv` beside the `year.csv` that had its rows.

**Cause.** It did not count an heir that had been merged into another file.

**Fix.** It follows [the same rule](../leaving-a-listing.md) as the program: an heir counts if it is listed, or is merged into a listed file.

**Test.** `test_a_log_that_a_wiped_card_saves_again_and_merges_is_listed_once`.
