# client14: `--stale` did not reach `tail NAME` or `--arrived-since`

**How it showed.** A model that tested the clients found it. With no link, one took ten seconds, and the other exited with 3.

**Cause.** Their roll call always waited for the archives.

**Fix.** It waits as the read does. With no answer, every file counts as arrived, with a warning.

**Test.** `with_no_link_everything_at_hand_counts_as_arrived`.
