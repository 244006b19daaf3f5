# K39: a guest reads past its expiry beside slow clocks

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A guest reads past its expiry while the laptop's and the archives' clocks are slow.

**Cause.** Each machine that gives a guest keys judges the expiry by the time that it has.

**Not fixed.** An expiry is a time, and those machines have no other. A member with a right clock would have to sign the expiry as a removal, and gateways cannot sign records. No fix was built.

**Test.** `K39` in `testing/known/bugs`, which is expected to fail.
