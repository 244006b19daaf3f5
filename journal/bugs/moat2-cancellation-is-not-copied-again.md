# moat2: a cancellation for a removed gateway is not copied again

**Who found it.** A model that attacked the last fixes, on real processes. It is the rest of sluice3.

**How it showed.** Three archives were emptied in turn, and each caught up. The laptop was put back, and the gateway carried the order out once it was brought back. It was the same with archives of 3246982c that lost nothing, beside which `sync` exited 0.

**Cause.** Lapsed mail is in no digest, and only its author gives it to archives.

**Fix.** [The mailbag keeps such a cancellation](../ends-outlast-a-gateway.md), so it is compared like any other mail. Archives of 3246982c no longer talk to this program.

**Test.** Its script in `testing/known/settled`.
