# moat1: a slow archive and a stale clock end an order

**Who found it.** A model that attacked the last fixes, on real processes. It is the rest of sluice2.

**How it showed.** A gateway that was two days slow took a day's order from an archive that was three days slow. It expired within seconds. With an archive that was 30 days slow it did not, which was not traced.

**Cause.** The gateway's clock counts as bearing out any archive that is not far ahead of it.

**Not fixed.** A second archive could be asked whenever an order is dated back.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
