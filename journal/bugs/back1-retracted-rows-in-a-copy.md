# back1: retracted rows come back in a copy

**Found by** the model that wrote [the search for returning rows](../returning-rows.md), which stated it as a limit.

**Cause.** The search goes forward from the retracted file, and no label leads from there to a plain copy or a `put`.

**Fix.** `returns/copies.rs` searches the file that is read for its station's retracted rows that have dates. A follower looks up each row that it prints. Equal bytes hide nothing, since two sensors can write
equal rows, and a corrected table keeps most of the old one's. So a read only warns, and one `settle` ends that. S3 refused at first, [which cost good data](lock3-original-of-a-retracted-copy.md). It now has only its header. Searching the bytes as they are read would have cost no fetch, but S3 and Python are told of doubts before the first byte.

**Test.** Its script in `testing/known/settled`.

**Cost.** At a station with an unsettled retraction of dated rows, a laptop's first read of any part of a text file fetches all of it. Later reads fetch a growing log's last megabyte at most.
A lazy read of a file that was `put` there fetches all the station's names.

**Still open.** Rows with no date are common to many files, so they are found only where a label leads. The script in `bugs` shows that. A search for a whole part's bytes together could find most. A listing does not warn of a copy, since it would have to fetch every file. Nor does the Python reader.

**How far it reaches today.** Retracted rows that come back in another file make a conflict or a warning, and are not cut out of it.
