# yard5: a laptop that retired itself made its files suspect

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** The plan said "1 object trusted, 0 suspect", and then `get` exited 3.

**Cause.** A record that removes its own author decides nothing, and the plan did not know that.

**Fix.** `--not-stolen` is refused there if anything would become suspect, and names the right way. Any other plan counts those objects as suspect.

Heeding such a record would be friendlier. But an upgrade would then trust what a thief had written before it removed itself, which its victims have seen as suspect and left alone.

**Cost.** It takes another admin, or `--force`.

**Test.** `yard5` in `testing/known/settled`.
