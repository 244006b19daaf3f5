# sluice4: an order whose time was up came back into force

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** On a gateway with no clock, an older courier's file, its own slow clock or one slow archive lifted a rightful suspension. It was a regression of [K59](K59-order-for-a-while.md)'s fix.

**Cause.** The suspension was worked out afresh from the last word heard, so whatever was silent about the order lifted it.

**Fix.** It stands until two archives in turn say that time is left. The gateway asks a third when the second disagrees, and leaves each archive for that at most once an hour.

**Cost.** A gateway that hears only one archive in each life, or only one beside the fast one, does not lift a false suspension. That is no worse than before, when the order ended.

**Test.** `sluice4` in `testing/known/settled`.
