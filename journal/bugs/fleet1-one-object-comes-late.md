# fleet1: an archive went without one object for nine minutes

**Who found it.** A recorded run of 420 gateways, 30 archives and 8 laptops on real packets, with seed 91007, at `fc9f8a63`.

**How it showed.** Once all cuts were mended, four archives lacked one object that the others had. They got it after about four to nine minutes, with no alert. Gateways show their archive's digest, so 47 of them still differed at the last look.
Before that, four archives were still catching up nearly five minutes after all had lost power. Nothing was lost, and no read was wrong.

**Cause.** It was not traced. The run had three objects of 17.5 MB, and one archive in six sent at 2 Mbit/s while it claimed 100. A fetch stays with a holder that sends slowly for up to eight minutes, which would fit.

**Not fixed.** It was seen in this one run, and has no script.

**A second run,** with seed 92007 at `5d42ecbb`, converged in time. In it, five waits of three gateways timed out during the faults, where the judge saw no cause. The host's load was over 50, and those were not traced either.
