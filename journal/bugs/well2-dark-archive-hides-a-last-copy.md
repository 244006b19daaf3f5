# well2: one dark archive keeps a laptop from sending its last copy

**Who found it.** A model that attacked the fix of ford7.

**How it showed.** Six archives of seven were put back from backups, and the seventh was dead. The laptop's `put --wait` and `sync` exited with 0, and reads gave the older version with no warning. A gateway sends its copy again.

**Cause.** A laptop offers a copy only once it is called forgotten, and nothing is called that while an archive is dark.

**First fix.** A laptop's `sync` offered its copies if an archive was out of reach. That left `put --wait`, a laptop that is left running, and a gateway with `--keep all`.

**Fix.** Every producer asks [the one question](../asking-what-is-lost.md) on each connection, and `put --wait` waits for the answer.

**Tests.** Its scripts in `testing/known/settled`.
