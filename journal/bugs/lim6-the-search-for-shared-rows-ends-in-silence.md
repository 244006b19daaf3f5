# lim6: the search for shared rows ends in silence

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** Shared and retracted rows are sought in only 64 files and 16 MiB at either end; beyond that there is no warning. It takes plain use.

**What it breaks.** P44 P58.

**A fix to try.** Warn when the search is cut short.

**What was tried.** Three histories did not show it, so it has no script. A hundred tables were retracted and put again, and each of twelve that were read warned. So did a file of 40 MB with retracted rows in its middle, dated or not. Shared rows of a watched folder were not played.

**How far it reaches today.** A read looks for shared rows in at most 64 other files, and in 16 MiB at either end of each.
