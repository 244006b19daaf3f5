# K70: honest envelopes beyond their room do not spread

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading.

**How it showed.** With 120 laptops and 220 generations, some envelopes that an honest admin had signed were not among those that spread. A laptop that was off throughout would then need a ticket or the phrase for those generations, unless all had been rewrapped.

**Cause.** There is an envelope for each generation and laptop, and nodes keep them in memory. [The bound against a thief's flood](T21-endless-dials.md), 32 MiB, counts honest ones too.

**Not fixed.** Each generation would have to be sealed to the next, so that one envelope opens them all. That is a new format, and no fix was built.

**Test.** `every_envelope_that_an_honest_admin_has_granted_spreads`, in `crates/sync/src/keys/tests.rs`, is expected to fail. It tries the rule that chooses what spreads. It has not been played on real processes.

**The sum.** An envelope has about 1,300 bytes, of which 1,168 are its seal and 64 its signature. So no leaner one would do, and 32 MiB hold about 25,000. Ten national years make 271 generations for 61 recipients, which is 16,500 envelopes and 21 MB.
But generations whose minter is out get only half the room when they are granted afresh, and after ten years most are such. [An admin that had to grant them all at once](../ten-years-played.md) stopped at 12,951.
One envelope for each generation, sealed to the next, and one for each laptop, would be 0.4 MB. We left that out of release 0.2.0: it changes who can open what, and there was no time to have it attacked.
