# gauge1: parity did not mend the sector in which a large body ends

**Who found it.** A model that tested the newest fixes.

**How it showed.** Noise in that one sector lost a file whose parity was intact.

**Cause.** The sector also has the first hashes, which the read of the first piece needs. That read asked for the hashes alone to be mended, and a mending changes no readable byte that it was not asked for. The test of parity tried sixty places, and not this one.

**Fix.** It asks for all of that sector.

**Tests.** Its script, and `what_has_waited_outlasts_noise_or_read_errors_in_any_one_sector`.
