"""`tail --follow --all` prints none of the history, and says nothing, if that pattern has ever been followed on this
laptop.

Somebody looks at a station with `tail --follow`, and later exports everything with `tail --follow --all`. READING.md
says: "`--afresh` begins again with the last rows, and `--all` with the very first", and the help says "begin with every
row that has ever arrived". But the first command's hidden bookmarks win, so even rows that no follower has printed are
left out.

Right: every row, or a refusal or a warning that tells of the bookmarks. With --control nobody has looked first.
"""

# Play: 10 s, race

from _client import Follower, put
from _mesh import FAULT, csv, mesh, verdict, within

mesh()
put("level.csv", csv(0, 500).encode())
if FAULT:
    look = Follower("*/*.csv")
    assert within(20, lambda: len(look.rows()) == 10)
    look.stop()
export = Follower("*/*.csv", "--all")
put("rain.csv", b"1,0.2\n")
within(20, lambda: "1,0.2" in export.rows() or export.process.poll() is not None)
export.stop(after=2)
verdict(
    len(export.rows()) != 501 and not export.warnings,
    f"--all printed {len(export.rows())} of 501 rows, and said {export.warnings}",
)
