# reef10: answering for a theft took all trust away

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** A new admin with no link answered `theft_unanswered` with `remove weir --not-stolen`. All that station's history became suspect.

**Cause.** The answer is a fresh removal, which replaces the former admin's, and it named only the runs that this laptop knew of.

**Fix.** With no cut-off, the removal of a machine whose question is open also names all that is trusted already.

**Cost.** A run that a thief made up stays trusted until a `--trust` flag is given.

**Test.** `reef10` in `testing/known/settled`.
