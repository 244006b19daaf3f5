# K29: a restored card exported to a removed laptop

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** With every archive in reach, `export` wrote a file that the removed laptop opened.

**Cause.** `export` asked nobody.

**Fix.** It makes the check of a start first, if it has a link. With none there is no fix, since the card looks just like one that never saw the removal. See [the design](../one-start-check.md).

**Cost.** A visit over the link, or up to 10 s if that is dead. `--offline` skips it.

**Test.** `a_card_that_is_put_back_hears_of_a_removal_before_it_exports`.

**A second reader** tried to break this proof, and could not. The stick could carry a fresh roster, but a card cannot tell an old stick from a new one, since it has no clock to trust. It is now a stated limit, and its script in `testing/known/bugs` has gone.
