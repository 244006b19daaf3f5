"""Python gives a day's rows twice, in silence, if the logger merges them between two files of one listing.

A script globs a station, and reads today.csv. The logger then appends that to year.csv, and deletes it. The script
reads year.csv, which is opened at its latest length, and so has the day's rows too. Sums are wrong, and nothing
warns. If the two are read in the other order, the second read raises.

It breaks P56, P58 and READING.md ("a station's files together have each row once"). The cause is `Listings.check` in
python/blindmesh/listings.py. It asks only where the name that is being opened has gone, and forgets each name once
that is opened. So it cannot see that a file has taken in one which this listing has given already. Right:
`NotWhole`, a warning, or each file as it was listed. With --control, year.csv only gains rows of its own.
"""

# Play: 10 s, steady

import warnings

from _gate import Station
from _mesh import FAULT, ROOT, csv, mesh, verdict

import blindmesh

mesh()
warnings.simplefilter("error", blindmesh.Doubt)
files, gauge = blindmesh.FileSystem(dir=ROOT / "ada"), Station().start()
gauge.add("year.csv", csv(0, 300))
gauge.add("today.csv", csv(300, 200))
gauge.sync()

today, year = files.glob("gauge/*.csv")
rows = files.cat_file(today).splitlines()
gauge.add("year.csv", csv(300 if FAULT else 900, 200))
if FAULT:
    (gauge / "today.csv").unlink()
gauge.sync()
try:
    rows += files.cat_file(year).splitlines()
except (blindmesh.NotWhole, blindmesh.Doubt) as error:
    verdict(False, f"refused: {error}")
verdict(len(rows) > len(set(rows)), f"{len(rows) - len(set(rows))} rows came twice, with no error or warning")
