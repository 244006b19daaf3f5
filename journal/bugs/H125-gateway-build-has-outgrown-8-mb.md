# H125: the gateway build for armv7 has outgrown its 8 MB

**This bug is open.**

**How it showed.** `scripts/test-platforms.sh` found it. That program has 8.6 MB, where it had 7.0 before the fixes.

**Cause.** The fixes added code. With quorums, shares, deltas and orders it has 11.9 MB, at `015043e9`.

**Tried.** LLVM's outliner made it 8.07 MB. That is still too much, so it was not kept.

**Test.** `test_the_armv7_gateway_is_under_8_mb`, in `testing/platforms`, is marked as expected to fail. It needs a release, so it is not among the scripts of `testing/known`.
