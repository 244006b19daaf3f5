# well2: one dark archive keeps a laptop from sending its last copy

**Who found it.** A model that attacked the fix of ford7.

**How it showed.** Six archives of seven were put back from backups, and the seventh was dead. The laptop's `put --wait` and `sync` exited with 0, and reads gave the older version with no warning. A gateway sends its copy again.

**Cause.** A laptop offers a copy only once it is called forgotten, and nothing is called that while an archive is dark.

**Fix.** A laptop's `sync` offers its copies if an archive is out of reach, and no archive, live or not, claims one of them (`Engine::has_offered_last_copies`). What is sent again has no keys, as in K8, so the read exits with 3.

Offering at every visit, as a gateway does, is simpler. But a laptop keeps no seals, so each outage of three holders could leave copies without keys on other archives.

**Not fixed.** Only `sync` does so. A laptop that only runs `put --wait`, or is left running, and a gateway with `--keep all`, still wait for the dark archive to return or be removed.
Under shares, the model that attacked this fix still saw the bug after a `sync` in 2 runs of 4. The cause may be [well3](bug-well3-only-a-keeper-takes-a-last-copy.md), and was not looked for.

**Tests.** Its script in `testing/known/settled` has the `sync`. The one in `bugs` has only `put --wait`, and is expected to fail.
