# share13: an idle gateway takes no order from a full archive

**How it showed.** A model that tested shares found it. Four of eight gateways held an order unread for a minute, and their `sync` timed out.

**Cause.** A gateway applies an order only with a fresh roster, and that counted as fresh only after a welcome that offered room.

**Fix.** For orders, any welcome counts. Publishing still needs one with room.

**Test.** The script in `testing/known/settled`, which failed before.
