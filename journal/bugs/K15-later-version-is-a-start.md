# K15: a later version that was only the start of another card's file read as the older

**How it showed.** A model that tested the recorded limits found it. A spare card saved a log. Its last rows were deleted, and the first card saved that. Reads gave the longer, older file in silence.

**Cause.** A file that is the start of another was no rival for the name, whichever came last.

**Fix.** It is a conflict if the shorter file has the later time. A clock proves no order, but it is reason enough for doubt. To call every such pair a conflict would refuse each log of each wiped card that saved before it synced.
If the logger's clock had stopped or gone back too, the two histories are the same in every byte, and the read is still silent.

**Test.** `the_start_of_another_cards_file_is_a_conflict_if_it_seems_to_have_been_written_later`.
