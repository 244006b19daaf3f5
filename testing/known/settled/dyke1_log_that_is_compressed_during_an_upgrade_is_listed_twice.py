"""A log gains rows, and is compressed by its rotation, while its gateway is stopped for an upgrade from before `3246982c`.

Right: each row is listed once, as it is if the new program has run once before the rotation (--control).
"""

# Play: 15 s, steady

from _known import verdict
from _rotated import missing_and_doubled_rows

missing, doubled = missing_and_doubled_rows()
verdict(missing or doubled, f"{missing} rows are missing, and {doubled} are doubled")
