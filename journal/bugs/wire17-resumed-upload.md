# wire17: a resumed upload replaced a file with its end

**How it showed.** A model that tested the connectors found it. A `PUT` with `Content-Range` got a 200.

**Cause.** The header was ignored.

**Fix.** It is refused.

**Test.** `uploads_that_broke_off_replace_nothing_and_hold_up_no_other`.
