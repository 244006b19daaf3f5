# wire27: a database that was moved out while the gateway was off was hidden

**How it showed.** A model that tested files as loggers really write them found it. The next one had had more commits by then, and so passed for a later copy.

**Cause.** The guess did not ask whether the gateway had seen the change.

**Fix.** It asks.

**Test.** `a_database_that_is_moved_out_while_the_gateway_is_off_stays_listed_beside_a_busier_one`.
