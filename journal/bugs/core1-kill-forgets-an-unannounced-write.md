# core1: after a kill, `sync` confirmed a write that was not announced

**Found by** a model that tested the protocol.

**How it showed.** A gateway sent one write to three archives of nine, and the next to the other six. After a kill, `sync` exited 0, and a read gave the older version in silence.

**Cause.** The unannounced runs were saved only at a clean stop or a confirmation. After a crash, the last batch stood for all.

**Fix.** [A ledger](../confirming.md) that a start can always complete. It costs one small file whenever a chain breaks.

**Test.** `a_kill_does_not_make_a_gateway_forget_an_earlier_write_that_is_not_announced`, and the simulator's `--confirming`.
