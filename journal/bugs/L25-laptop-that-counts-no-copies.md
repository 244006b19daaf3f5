# L25: a laptop with `--keep own` retired an archive without counting copies

**How it showed.** A tester found it, on real processes. Such a laptop was online, and removed the only archive that still had the data.

**Cause.** It follows no archive, so it got the allowance of a laptop that is offline, and said nothing of that.

**Fix.** While it reaches an archive, it refuses to remove one without `--force`, and says why.

**Test.** `a_laptop_that_keeps_only_its_own_says_that_it_cannot_count` saw the removal succeed without the fix.

**Cost.** An admin needs a laptop that keeps the catalog to retire an archive, or `--force`.

**Attacked.** A tester read the change and reran the first script, which passed.
