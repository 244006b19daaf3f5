# H124: on Windows, a command with no node running did its work and never ended

**How it showed.** `scripts/test-platforms.sh` found it, under wine. `admit` wrote its ticket, and then waited for good, so the tests of Windows and of the mixed mesh both hung.

**Cause.** Since [H43](H43-save-waits-behind-another-command.md), such a command waits for its own node to close their pipe. A pipe that is dropped closes only once its runtime has seen its last read cancelled, and the node's runtime had shut down by then.
That is from reading the code, and from which threads were left.

**Fix.** The node's end of each pipe is driven by the runtime that drives the callers' ends, which lasts as long as the process (`platform/windows/local.rs`).

**Test.** `testing/platforms/test_windows.py` hung in its first test without the fix. `scripts/test.sh` does not run it. Nobody else has attacked this fix, and it has not run on a real Windows.

**Cost.** A running node on Windows has one more thread.

**Attacked.** A test build for Windows passed all 12 tests under Wine, and 30 `put`s at once with no node running.
