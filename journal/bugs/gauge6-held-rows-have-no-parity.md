# gauge6: rows that waited for the link had no parity

**Who found it.** A model that tested the newest fixes.

**How it showed.** One flipped bit lost 300 rows that the logger no longer had, though a round of parity had been made since their save.

**Cause.** Held rows were left out, since gathering replaces their log. But they are held for as long as the link is down.

**Fix.** A held log has parity too. That is durably removed before the log is replaced, or it could put the old objects back in place of the new. No parity of a log is written during a replacement.

**Cost.** A gateway that holds rows writes 17 kB or more every ten minutes, and gathering may wait for that.

**Tests.** Its script, and `held_objects_have_parity_until_they_are_replaced`.
