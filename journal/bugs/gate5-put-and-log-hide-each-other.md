# gate5: a log and a file that was put hid each other

**How it showed.** A model that tested the watcher found it. A logger's history was saved with `put`, and left the listing when the watched log took its name. A later `put` hid a deleted log likewise.

**Cause.** Readers said "version" whenever one of the two was no part.

**Fix.** The earlier one is listed aside, unless it is the start of the later, or the name is declared overwritten. A `put` still replaces a `put`.

**Cost.** Whoever corrects a watched file with `put` must retract the wrong one.

**Test.** `a_put_and_a_watched_file_hide_each_other_only_if_one_is_the_start_of_the_other`.
