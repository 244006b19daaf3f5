# K33: a removed admin backdates a removal

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A removed admin removes a gateway, through an archive that was off.

**Cause.** A record names its past and no time, so the thief leaves its own removal out of that past. An archive that has not heard takes the record, and passes it on.

**Not fixed.** The same records come from an honest admin who acted offline before its removal, and P76 says that those hold. The cure changes who is in, on which every release must agree. No fix was built.

**Test.** `K33` in `testing/known/bugs`, which is expected to fail.
