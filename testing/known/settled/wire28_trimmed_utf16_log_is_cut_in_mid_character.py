"""When a logger trims a UTF-16 log, the gateway replaces its confirmed history by a file that ends in half a character.

The rows that were dropped are saved again as level~ID.txt, with an odd number of bytes. Python, pandas and iconv refuse that file as UTF-16,
and it garbles whatever is joined after it. Every read exits 0.

It breaks Q205 and P59. Right: each listed file is whole rows. With --control the log is UTF-8.
"""

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

encode = lambda text: text.replace("\n", "\r\n").encode("utf-16-le" if FAULT else "utf-8")
header = "\ufeff" + HEADER
mesh()
gauge = Station().start()
for part in header + csv(0, 200), csv(200, 20):
    gauge.add("level.txt", encode(part))
    gauge.sync()
gauge.add(".new", encode(header + csv(200, 20)))
(gauge / ".new").rename(gauge / "level.txt")
gauge.sync(4)
files, code, warnings = gauge.mirror()
torn = {name: data[-7:] for name, data in files.items() if not data.endswith(encode("\n"))}
verdict(torn, f"of {sorted(files)}, these end in mid-character: {torn}; exit {code}, {warnings}")
