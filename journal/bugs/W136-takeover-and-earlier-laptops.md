# W136: a laptop with an earlier build passed over a takeover, and gave the older version

**How it showed.** A tester who attacked [W92](W92-deleted-rows-that-are-still-silent.md)'s fix found it, with laptops of `313f794` and `73729c0` beside an upgraded gateway. They gave the version before, with no warning. No release had that fix.

**Cause.** The fix gave labels two new flags. A label with an unknown flag is malformed, so its object has no name.

**Fix.** A takeover is now written as a header, which those builds accept and ignore (`label/encoding.rs`). They read the new version as they did before W92's fix.

**Test.** `a_takeover_needs_no_flag_that_earlier_builds_refuse`, and four vectors that hold both readers to it.

**Cost.** About 12 bytes for each such part.

**Attacked.** On real processes, laptops that `313f794` and `73729c0` had enrolled read each new version from an upgraded gateway, through two takeovers. Neither warned of the deleted rows after the second, and both did once they were upgraded.
