# sluice2: one slow archive ends an order at once

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** A gateway with no clock took a day's order from an archive that was two days slow. It expired within seconds.

**Cause.** `taken_at_s` is one archive's word, and an order is dated back to that, in case its author's clock was fast.

**Not fixed.** It was found too late to try. Date an order back only by the gateway's own clock, or by two archives.

**Test.** `sluice2` in `testing/known/bugs`.
