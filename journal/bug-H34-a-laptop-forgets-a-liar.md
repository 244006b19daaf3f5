# H34: a laptop's restart forgot that an archive had lied

**How it showed.** A laptop had found out an archive that claimed what it never served. After a restart `audit_failed` was gone, and the liar counted as a copy again.

**Cause.** Only archives kept their verdicts, since a laptop's commands do not run long enough to lift one. And an audit that could not be put, for want of a connection, counted as passed.

**Fix.** A laptop keeps its verdicts too, and with them the passes so far. A discounted archive is audited at its first heartbeat, so short commands add up. It passes nothing while it is not heard.

**Test.** `a_laptops_verdict_outlasts_restarts_and_absence_and_is_lifted_by_many_short_commands` fails if only archives save.

**Cost.** One more file, `data/files/passes`. A discounted archive that goes dark stays under `audit_failed` until it is back and passes, or is removed.

**Attacked.** On real processes, the laptop was killed after its verdict. It then ran forty short commands with the liar away, and forty with it back and still lying. `audit_failed` still stood.
