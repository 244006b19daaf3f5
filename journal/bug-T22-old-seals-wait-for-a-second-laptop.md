# T22: old seals outlast `retire-after` while only one laptop, not an admin's, is opened

**How it showed.** In checking the fix of L17 against the promises. After a removal only one analyst's laptop ran. The archives said "0 to
rewrap", and kept the seals that the removed laptop could open. That breaks P93.

**Cause.** Since L17, a seal is erased only on a rewrap by an admin or by two analysts.

**Fix.** In part: a `sync` on any second laptop is now enough. L17's fix was not undone, because that bug was worse: it left replicated data
readable only with the phrase.

**Test.** `the_second_laptop_need_only_sync` timed out without the fix. A script under `testing/known/` shows the rest.

**Cost.** While seals wait to be erased, a laptop's sync takes up to ten seconds more.

**Still open.** With no second laptop, the seals stay, and `status` goes on counting them as "to erase". An archive could keep both promises by
sealing the old seal to the current generation in place of erasing it. That needs a new kind of record in the store and on the wire, and was
not tried.
