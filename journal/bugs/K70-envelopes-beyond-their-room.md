# K70: honest envelopes beyond their room do not spread

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading.

**How it showed.** With 120 laptops and 220 generations, some envelopes that an honest admin had signed were not among those that spread. A laptop that was off throughout would then need a ticket or the phrase for those generations, unless all had been rewrapped.

**Cause.** There is an envelope for each generation and laptop, and nodes keep them in memory. [The bound against a thief's flood](T21-endless-dials.md), 32 MiB, counts honest ones too.

**Not fixed.** Each generation would have to be sealed to the next, so that one envelope opens them all. That is a new format, and no fix was built.

**Test.** `every_envelope_that_an_honest_admin_has_granted_spreads`, in `crates/sync/src/keys/tests.rs`, is expected to fail. It tries the rule that chooses what spreads. It has not been played on real processes.
