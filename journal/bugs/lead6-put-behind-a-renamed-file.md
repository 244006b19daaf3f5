# lead6: another card's `put` was "not found"

**How it showed.** A model that followed up earlier testers' leads found it. One card had renamed a watched `level.csv`. Another, of lower rank, then put a file of that name, which no read or listing showed.

**Cause.** A name whose latest file had left it read as nothing, before any search for rivals.

**Fix.** If the `put` is not proved to be earlier, the name reads as that, with any conflict. If it is, it is listed aside.

**Test.** `a_put_is_found_though_another_card_has_renamed_a_file_of_its_name`.
