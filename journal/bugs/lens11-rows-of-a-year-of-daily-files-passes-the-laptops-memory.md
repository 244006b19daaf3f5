# lens11: rows of a year of daily files passes the laptops memory

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows --last 1` takes 734 MiB for 110,000 small files. With 153,300, a year of the fleet's daily files, it took 969 MiB.

**What it takes.** Plain use.

**What it breaks.** P111, Q21.

**Cause.** `table/src/session.rs:317` keeps each file's job and layout.

**Fix.** Files with equal layouts share one, jobs are no longer copied, and a small file counts for at least 4 KiB against what may wait to be scanned.

**Cost.** None. The script's 110,000 files took 339 MiB in one run of a test build, for 734 MiB. Memory still grows with the number of files.

**Tests.** `testing/known/settled/lens11_rows_of_a_year_of_daily_files_passes_the_laptops_memory.py`.
