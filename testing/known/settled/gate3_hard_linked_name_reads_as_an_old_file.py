"""A name that is a second hard link to a watched file is never saved, and nothing says so.

A camera writes imgN.jpg and runs `ln -f imgN.jpg latest.jpg`. If latest.jpg was ever saved, it reads as that old
picture for ever, with exit 0 and no warning. If not, it is "not found". `sync` exits 0 and says that nothing is wrong
or waits, and there is no alert. No document mentions hard links. With --at-once no look comes between the two steps,
and it is then the newest imgN.jpg that is "not found".

It breaks P60 and WATCHING.md ("A name always reads as the logger's present file"), P64 and P98 (what is not saved is an
alert). Right: latest.jpg reads as the present picture, or else `sync` and an alert name it, as they do a symbolic link.
--control copies the picture instead.
"""

# Play: 20 s, race

import os
import shutil
import sys
import time

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station("gauge", "--watch-overwritten", "latest.jpg").start()
(gauge / "latest.jpg").write_bytes(first := os.urandom(20_000))
gauge.sync()
for number in range(3):
    picture = gauge / f"img{number}.jpg"
    picture.write_bytes(os.urandom(30_000))
    time.sleep(0 if "--at-once" in sys.argv else 1.5)
    (os.link if FAULT else shutil.copy)(picture, gauge / "latest.tmp")
    os.rename(gauge / "latest.tmp", gauge / "latest.jpg")
    gauge.sync()
time.sleep(4)
told = gauge.sync().stderr.decode().strip() or gauge.alerts()
data, code, said = gauge.get("latest.jpg")
what = (
    "the present picture"
    if data == picture.read_bytes()
    else "the picture of three changes ago"
    if data == first
    else "something else"
)
own, own_code, _ = gauge.get(picture.name)
verdict(
    not data == own == picture.read_bytes() and not told,
    f"get latest.jpg exits {code}, says {said!r} and gives {what}; get {picture.name} exits {own_code}; sync and the alerts say {told!r}",
)
