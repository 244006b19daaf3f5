# L11: a cut in flight across a shift loses a save

**How it showed.** On a gateway that boots from an image, receipts released an object that was never sent, and `sync` called it replicated.

**Cause.** A cut that was begun before a shift was taken afterwards, when its positions meant other objects.

**Fix.** A cut carries the shift that it was begun under, and is thrown away if that has changed. No shift is made while strays wait.

**Test.** `a_cut_that_was_begun_before_a_shift_is_thrown_away` finds another object at the front without the fix. The planted bug is `take-stale-cuts`.

**Cost.** None.
