# user23: `sync-interval = 0` synced without a pause

**How it showed.** A model that tested as a new data manager found it. An idle gateway spent 157 kB a second.

**Cause.** Only orders had bounds.

**Fix.** Zero is refused for the intervals of syncs, scrubs and audits, and for `rate-limit`. The narrower bounds of orders are against a thief, and so do not bind a gateway's own settings. `watch-interval = 0` still scans without a pause, which works and costs no traffic.

**Cost.** A node with such a line does not start until that is deleted.

**Test.** `a_setting_that_cannot_work_is_refused_and_utf_16_is_read`.
