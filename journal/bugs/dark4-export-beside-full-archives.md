# dark4: `export` hung and failed beside full archives

**Who found it.** A model that attacked the fix of [K29](K29-export-skips-the-check.md), on real processes.

**How it showed.** Every archive was up and full. `export` waited for two minutes, and then said that too few answered.

**Cause.** The check after a start ran only over a session with an archive that had room, and a gateway left a full one at once. That was right while only uploads needed the check.

**Fix.** While an export waits for the check, a full archive will do.

**Cost.** None. An export that reaches only an archive which has heard no other still takes two minutes to refuse.

**Test.** Its script in `testing/known/settled`.
