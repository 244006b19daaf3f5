# gate9: A power cut took replicated rows out of a database

A model that tested the watcher found it. With `synchronous=normal`, the database came back without ten announced readings, and that was saved as its latest version.

**Cause.** Both calls that flush a logger's file were off the path that a database takes.

**Fix.** The one function that gives out a snapshot first flushes the database, its side files and their folder.

**Cost.** Up to four flushes for each snapshot, which were not timed.

**Test.** `a_commit_is_on_the_loggers_card_before_it_is_saved` in `answers/watching.rs`, and the bug's script.
