# gauge4: a laptop, and `put --wait`, did not miss what every archive had lost

**Who found it.** A model that tested the newest fixes.

**How it showed.** With all archives put back from backups, a laptop that had dropped its copy synced with no complaint. On a gateway that had noticed, `put --wait` exited with 0.

**Cause.** The fix of [K9](K9-write-that-all-forgot.md) was only for gateways, and only `sync` looked at its result.

**Fix.** Every publisher asks. A laptop's `sync` makes a visit for that if no archive claims something that had its receipts. `put --wait` prints its lines, and exits with 3.

**Cost.** One short message in each visit of a laptop.

**Test.** Both cases of its script.
