# back1: retracted rows come back in a copy

**Found by** the model that wrote [the search for returning rows](returning-rows.md), which stated it as a limit. The bug is open.

**Cause.** The search goes forward from the retracted file, and no label leads from there to a plain copy or a `put`.

**What could be done.** A read could search the file that it reads for the station's retracted dated rows. That would fetch all of a file for a range or a `tail`, and a growing log's last block at each read. It must only warn, since two sensors can write equal rows, and a corrected table keeps most of the old one's. Searching the bytes as they are read would cost no fetch, but doubts are told before the first byte.

**The follower.** It printed such rows in silence even after a trim, of which a read warns. It now gives the read's warning when a file begins, which the case `followed` of the script requires. That warning holds no row back. It lists all of a station's names for this, if something there is retracted. Rows that are merged onto the end of another log get no warning there.
