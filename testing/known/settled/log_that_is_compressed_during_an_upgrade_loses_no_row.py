"""A log gains rows, and is compressed, while its gateway is stopped for an upgrade. Those rows are saved."""

# Play: 15 s, steady

from _known import verdict
from _rotated import missing_and_doubled_rows

missing, _ = missing_and_doubled_rows()
verdict(missing, f"{missing} rows are missing")
