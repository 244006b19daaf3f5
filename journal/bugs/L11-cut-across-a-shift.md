# L11: a cut in flight across a shift loses a save

**How it showed.** On a gateway that boots from an image, receipts released an object that was never sent, and `sync` called it replicated.

**Cause.** A cut that was begun before a shift was taken afterwards, when its positions meant other objects.

**Fix.** A cut carries the shift that it was begun under, and is thrown away if that has changed. No shift is made while strays wait.

**Test.** `a_cut_that_was_begun_before_a_shift_is_thrown_away` finds another object at the front without the fix. The planted bug is `take-stale-cuts`.

**Cost.** None.

**Attacked.** A gateway booted from one image thirteen times, and was restarted just after a shift. The start looked for the proofs of what had landed before the shift at the new positions, and found none. So it sent those
objects again, over the last boot's positions, which forked the log. The shift before is now saved too. `what_was_published_before_a_shift_does_not_come_back_to_be_shifted` also checks that nothing is set aside.
