"""A log gains rows, and is compressed by its rotation, while its gateway is stopped for an upgrade from before `3246982c`.
The compressed copy is saved beside the log, so the earlier rows are listed twice, in silence.

The cause: such a release's cursor has no landmarks, without which `Matcher::original_of`
(frontends/src/watch/matching/compressed.rs) cannot have the rest of the log saved out of its copy.

Right: each row is listed once, as it is if the new program has run once before the rotation (--control).
"""

# Play: 15 s, steady

from _known import verdict
from _rotated import missing_and_doubled_rows

missing, doubled = missing_and_doubled_rows()
verdict(missing or doubled, f"{missing} rows are missing, and {doubled} are doubled")
