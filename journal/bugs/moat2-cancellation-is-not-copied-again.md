# moat2: a cancellation for a removed gateway is not copied again

**Who found it.** A model that attacked the last fixes, on real processes. It is the rest of sluice3.

**How it showed.** Three archives were emptied in turn, and each caught up. The laptop was put back, and the gateway carried the order out once it was brought back. It was the same with archives of 3246982c that lost nothing, beside which `sync` exited 0.

**Cause.** Lapsed mail is in no digest, and only its author gives it to archives.

**Not fixed.** Archives could compare those cancellations too.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
