# gauge2: parity did not mend an unreadable sector that it covered only in part

**Who found it.** A model that tested the newest fixes.

**How it showed.** On a real ext4, a bad sector that was a file's last, or had part of a capsule, cost the files in it.

**Cause.** A mending wrote only the bytes that parity covers. For a write of part of a sector the kernel first reads it, which failed each time.

**Fix.** Such a sector is written whole (`Parity::replace`), and the file is then cut back to its length. That puts zeros over what is not covered, and the read error may be one that passes. So it is done only if a capsule there has its other copy readable, and the log has not grown within that sector. The next scrub [writes that capsule again](gauge3-rotten-copy-of-a-capsule.md).

Serving reads from a sector that is remade in memory would write nothing, but every reader of a log would need it. A mended copy of the file would leave seals in freed blocks.

**What stays.** A sector that also has an object from the last ten minutes is not replaced, which is part of K3.

**Tests.** Its script, `what_has_waited_outlasts_noise_or_read_errors_in_any_one_sector`, and `errors_that_pass_never_have_both_copies_of_a_capsule_or_a_newer_object_overwritten`.
