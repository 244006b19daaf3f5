# W55: `recover read` ignored a loss at the end of a log

**How it showed.** `get` exited 3 for a signed loss. `recover read` of a folder that had the same report wrote the older version, and exited 0. A tester who acted as the operator found it.

**Cause.** It had its own, shorter way from reports to holes.

**Fix.** It takes up the folder's reports as a node does (`stored_accounts`), and goes by the same function as `get` (`all_holes`).

**Test.** `recover_read_tells_of_a_reported_loss` failed without the fix. The tester's script finds all well with it.

**Cost.** None.

**Attacked.** A tester played the first script again, with the fix of [W87](bug-W87-loss-of-a-cards-first-objects.md), and all was well. No other form was tried.
