# user13: A time before 1970 became the present

A model that tested as a user found it. The file was listed as written just now, with no mark.

**Cause.** A time that no label can hold counted as no time.

**Fix.** The watcher and `put` give the nearest that it can hold, which readers doubt.

**Cost.** Nothing.

**Test.** `a_time_before_1970…` in `watch/tests/records.rs`, and the bug's script.
