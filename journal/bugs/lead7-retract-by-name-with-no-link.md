# lead7: `retract NAME` with no link hid the good version

**How it showed.** A model that tested other testers' leads found it. The laptop knew only the earlier version, retracted that, and exited with 0.

**Cause.** The name was resolved from whatever was at hand.

**Fix.** A name is refused, with exit code 3, by every doubt that could mean a later version (`insist_on`). That includes a later version that is suspect or unfinished, since the name then reads as the one before.

**Cost.** With no link, or beside a loss that is not written off, the admin must give an id.

**Test.** `a_name_is_neither_retracted_nor_restored_without_the_archives`.
