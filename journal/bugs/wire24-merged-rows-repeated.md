# wire24: a follower repeated a day's rows when they were merged

**Who found it.** A model that tested the clients.

**How it showed.** Each row of `today.csv` came again from `year.csv`.

**Cause.** The follower passed over the part that says where a merged file's rows are.

**Fix.** See [rows that are carried over](../carried-rows.md).

**Test.** The script, and `every_client_gives_the_same_rows`.

**Cost.** The merged file is read again.
