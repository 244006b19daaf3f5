# lim6: the search for shared rows ends in silence

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Shared and retracted rows are sought in only 64 files and 16 MiB at either end; beyond that there is no warning. It takes plain use.

**What it breaks.** P44 P58.

**A fix to try.** Warn when the search is cut short.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/lim6_shared_rows_deep_in_a_large_file_come_twice_in_silence.py) shows shared rows in the middle of 40 MB: `get` of the old file is silent, though `get -r` does count them. Retracted rows were still found among a hundred tables, and in the middle of 40 MB.

**How far it reaches today.** A read looks for shared rows in at most 64 other files, and in 16 MiB at either end of each.
