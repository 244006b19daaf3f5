# H107: `keys_lost` asked for the phrase where that could open nothing

**How it showed.** A tester of the recorded check saw it in seed 15010. An archive whose reads were failing said for two seconds that every archive had lost some keys.

**Cause.** Its log shows that it had stored batches whose capsules it could not store, and had given up other capsules as unreadable. Its status had one object on no archive, which fits an upload that it had yet to pass on.
The alert took any batch with nothing to open it, and that no archive claims, for one that only the phrase opens. But the phrase needs the capsule. An upload brings that again, and `recover keys` cannot.

**Fix.** The alert counts only batches whose capsules are there. Any other that no archive holds raises `below_three`, as before.

**Test.** `no_alert_asks_for_the_phrase_where_the_whole_capsule_is_missing` got the alert without the fix. The seed does not fix how faults interleave, and was not played again.

**Cost.** None.

**Attacked.** The change was read, and no hole was seen. No case was played.

**Attacked again.** A tester saw no false `keys_lost`. The true one came, and `recover keys` ended it.
