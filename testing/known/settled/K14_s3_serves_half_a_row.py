"""A logger dies in the middle of a row. Once the file is finished, S3 serves that half as a reading, 12 for 1234. Its
warning is only in a header, which no client shows. That breaks "in whole records" (WATCHING.md).

Right: the half is left out, or S3 refuses. With --control the row is whole.
"""

# Play: 15 s, race

from _gate import Station
from _mesh import FAULT, mesh, s3_get, serve_s3, verdict

mesh()
gauge = Station("gauge", "--watch-finished-after", "2s").start()
rows = "".join(f"2026-06-01 00:{minute:02}:00,1234\n" for minute in range(30))
gauge.add("level.csv", rows[:-3] if FAULT else rows)
gauge.sync(4)
body = s3_get(serve_s3(), "gauge/level.csv")
verdict(isinstance(body, bytes) and body.endswith(b",12"), f"S3 gives {str(body)[-40:]}")
