# A16: a run that ends before it starts could stop a follower

**How it showed.** A developer's change shifted the fuzzer's kept inputs, and one of them then made an engine panic, in a test build. A hostile archive had claimed a run that ends before it starts, while that producer's positions were contested.

**Cause.** A have-list leaves out malformed runs. But the previews of contested positions looked at the changes before that.

**Fix.** They are left out as they arrive (`Follower::take_claims`).

**Test.** `a_run_that_ends_before_it_starts_is_left_out_while_positions_are_contested` panicked without the fix.

**Cost.** None.

**Attacked.** A tester read the change, and found nothing to try.
