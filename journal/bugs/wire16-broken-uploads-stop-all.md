# wire16: 256 broken uploads stopped all others for a day

**How it showed.** A model that tested the connectors found it. No alert was raised.

**Cause.** An unfinished upload was kept for a day, whatever else waited.

**Fix.** At the bound, the idlest makes room if it has the new one's key, or has been idle for five minutes.

**Test.** `uploads_that_broke_off_replace_nothing_and_hold_up_no_other`.
