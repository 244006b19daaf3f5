# gauge5: a laptop never sent again what the archives had lost without a trace

**Who found it.** A model that tested the newest fixes.

**How it showed.** With all archives put back from backups, a laptop or a gateway with `--keep all` had the only copy of a write. Its `sync` exited with 0, and reads gave the older version.

**Cause.** Such a machine offers its copies only once a welcome has called something gone, which takes a trace of it. And it did not ask about what it had a copy of. Each rule counted on the other.

**Fix.** A visit asks about all that it does not always offer (`always_offers`). What is forgotten and has a copy here is then mended as if it were gone. If that fails, it counts as forgotten.

**Test.** Its script, with and without `--laptop`.
