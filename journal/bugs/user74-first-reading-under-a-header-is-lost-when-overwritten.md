# user74: first reading under a header is lost when overwritten

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A header and one unended reading are overwritten in place. The first reading is never saved.

**What it breaks.** WATCHING.md, K7's fix.

**Cause.** As in card51, the next reading took the place of the kept one.

**Fix.** The same rule makes it another file, and the first reading is saved before the fold.

**Cost.** One more part, once.

**Test.** Its script in `testing/known/settled`, and `the_first_reading_under_a_header_is_saved_before_it_is_folded`.
