# K35: a thief's gateway is read as a station

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A thief's gateway is read as an honest station.

**Cause.** One admin's word replaces a gateway, and the replacement writes under the station's name.

**Not fixed.** It is the handbook's replacement, step for step. It needs a second admin's word. No fix was built.

**Test.** `K35` in `testing/known/bugs`, which is expected to fail.
