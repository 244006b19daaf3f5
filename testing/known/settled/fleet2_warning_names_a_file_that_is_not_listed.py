"""A warning says that one file may share rows with another, and that both are listed. The other is not listed, and does not read.

Three cards save one log in turn. The second lacks the first's last rows, so those two are in conflict. The third has all of the
second's, which therefore leaves the listing. That breaks P38, by which a warning names a version that can be read.
Right: the warning names
the file that has those rows now. With --control there is no third card.
"""

# Play: 15 s, race

import re

from _known import *

mesh = Mesh()
gauge, log = mesh.gauge, mesh.logger / "level.csv"
for last in [300, 200, *FAULT * [250]]:
    log.write_bytes(rows(1, last) if last == 300 else rows(1, 200) + rows(1001, 800 + last + 1))
    gauge.watch(mesh.logger)
    gauge.settle()
    gauge.stop(), gauge.wipe()
listing = mesh.ada.may("ls", "--names", "gauge/")
warned = mesh.ada.may("get", "-r", "gauge/", "-o", mesh.logger.with_name("copy")).err
named = re.findall(r"may have rows that (\S+) has too", warned)
assert named, warned
verdict([it for it in named if it not in listing.out.decode()], f"{warned} It lists {listing.out.decode()}")
