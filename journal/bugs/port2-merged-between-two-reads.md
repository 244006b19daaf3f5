# port2: Python gave a day twice if it was merged between two reads

**Who found it.** A model that tested the clients in a later round.

**How it showed.** `today.csv` was read, merged, and read again in `year.csv`.

**Cause.** A listing forgot each name once that was opened.

**Fix.** If a file has grown by enough to hold one that was opened, and that one is no longer listed as it was, it is traced. `NotWhole` is raised if it leads here.

**Test.** The script.

**Cost.** One more listing for such a file.
