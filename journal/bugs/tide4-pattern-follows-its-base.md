# tide4: a file listed in `priority-normal` waited behind its last version

**How it showed.** A model that tested confirming listed a database in `priority-normal` while `budget_kept` stood. Its next version still waited for the next month.

**Cause.** A delta follows its unsent base into that one's log. The check against that compared the priorities that both would have if they were small.

**Fix.** A file whose priority does not depend on its size rests on no unsent base in another log (`Memos::may_rest_on`).

**Test.** Its script.
