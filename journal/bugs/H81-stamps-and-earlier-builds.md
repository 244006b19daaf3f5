# H81: upgraded archives that only dial counted as dark on nodes of 313f794

**How it showed.** A tester of upgrades found it, on real processes. A laptop that had yet to be upgraded raised `holders_dark` for each such archive. Reads were right.

**Cause.** A heartbeat that is passed on signs its footing into the digest of its list. The earlier build knows only the plain digest.

**Fix.** An archive that passes on a probe from a build with no revision says so, and the answer then has the plain digest. So has any answer to such a build itself.

**Test.** `a_build_that_knows_of_no_footing_is_passed_a_heartbeat_that_it_can_check`. A checker saw it fail with either half of the fix taken out, having added the case of an earlier archive that passes the probe on.

**Cost.** `Challenge` gains a last field.

**Attacked.** A tester read the change and reran the first script, which passed.
