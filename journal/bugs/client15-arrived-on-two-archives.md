# client15: `--arrived-since` missed a file that two archives had

**How it showed.** A model that tested the clients found it. A file lay on two of seven archives, which were cut off, so a certain `ls` lacked it. Later, 54 of 60 listings of what had arrived since then lacked it too.

**Cause.** A position counted as old if any two of the archives that were asked had had it.

**Fix.** It takes a majority of the archives. The reader asks those that answered its roll call, and the rest only if these disagree. That is up to one small query for each archive and gateway, where it was up to six for each gateway. It was not timed.
If fewer than a majority are as old as the period, every file counts as having arrived.

**With shares** no batch is on a majority, so at first two archives still did. Archives now also note when they heard of each announcement, and the one rule serves both kinds of mesh.
An announcement does not say which side of a fork is new. So a position that two sides share is old only if two holders of each side say so. No test plays that case.
After an upgrade, most archives date all announcements from then, so a period that begins earlier takes every file.

**Test.** The tester's script, and a second with shares, in which 20 of 20 listings lacked the file before.
