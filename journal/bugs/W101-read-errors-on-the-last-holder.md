# W101: read errors on the last holder made a read say "not found"

**How it showed.** A tester of the core found it, on a real disk. Two of three archives came back empty, and the third failed its reads for some seconds. It took back its claims, all three became whole, and `get` said "not found" of a replicated name.

**Cause.** The third knew which positions it had held, and told nobody.

**Fix.** An archive tells each reader of all that it may have signed for and knows that it lacks (`Follower::known_lacks`). If the reader finds those positions nowhere else, it warns for that station, and does not say "not found". That ends when they are back, or with a `write-off` on that archive.

**Test.** `what_its_last_holder_has_lost_is_not_said_never_to_have_existed` got "not found" without the fix.

**Cost.** The reply to `Runs` gains a last field. A hostile archive can invent such a lack, and so make reads of a station warn, and exit 3 for a name that does not exist.

**What stays.** The emptied archives' `sync` still ends, as it does after a loss that is for good: they have all that anybody can hand over. The holder shows `damaged` meanwhile.

**Attacked.** A tester reran the first script, which passed. With the holder's segments gone, `get`, `get --stale` and `ls` all warned of an older version. A seized archive invented lacks: see [A17](A17-invented-lack-names-nobody.md).
`remove` of the holder needed no `--force`: see [L27](L27-remove-of-the-last-that-knows.md). The holder did not read its disk again: see [H100](H100-read-errors-are-not-tried-again.md).
