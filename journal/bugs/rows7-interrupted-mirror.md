# rows7: an interrupted `get -r` kept a merged log twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** A copy stayed under a made-up name, beside the file that had its rows.

**Cause.** The next run traced only the names that its pattern matched.

**Fix.** It also traces a name that was put aside from one that matches.

**Test.** The script.

**Cost.** None.
