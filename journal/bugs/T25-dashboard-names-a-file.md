# T25: a gateway's dashboard named a file that it could not save

**How it showed.** A tester of the clients found it. With one watched file unreadable, the page and `/healthz`, which have no login, gave its name.

**Cause.** An alert's detail may name files, since only `status` was meant to show it. The dashboard showed it too.

**Fix.** The dashboard takes its status through one function, which leaves out the details of the four alerts that can have a name (`public_status`).

**Test.** `no_page_names_a_file_that_cannot_be_saved` failed without the fix. The tester's script passes.

**Cost.** For those details, the operator runs `status` on that machine.

**Attacked.** A tester put names that are too long, not UTF-8 or broken by a line's end, and a link to itself, in a watched folder. `status` named a file, and the page, `/healthz` and `/metrics` did not. By reading, no other alert has a file's name.
