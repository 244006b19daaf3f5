# H04: a new analyst could read nothing, and no `sync` granted it the key

**How it showed.** An admin whose laptop had been shut during a removal admitted an analyst. Her ticket lacked the newest generation, and
three syncs on every laptop did not bring it.

**Cause.** `admit` waited for the roster and not for the envelopes. Granting was left to a background duty that waits its turn, and a laptop
that runs only to sync has exited by then.

**Fix.** `admit` waits until it has the envelopes of the archives that it reached. A laptop's `sync` grants whatever any analyst lacks, and
waits until an archive has that.

**Test.** `a_ticket_has_the_generations_that_were_minted_while_its_admin_was_away` and `a_sync_grants_what_another_analyst_lacks`. Without
the fix, the new analyst's `get` exited with 3 in both.

**Cost.** A few round trips more in `admit`, within `--sync-timeout`.

**Attacked.** An admin that had missed a removal admitted an analyst while one archive was frozen. It did not wait for that one, and the
new laptop read at once.
