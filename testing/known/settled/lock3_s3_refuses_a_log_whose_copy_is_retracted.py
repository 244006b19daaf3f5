"""An admin retracts a stray copy of a log, so that its rows are not counted twice. S3 then refuses the log itself.

The log was saved before the copy, so it cannot be a copy of that. Yet `get` says that it may be, and that "an admin can retract it
too", which would hide the only listed rows. It breaks P20 and P44, and lasts until `settle`. The cause is `Sources::part_within` in
reader/src/returns/copies.rs, which also searches what was saved before the retracted part.
Right: S3 serves the log. With --control the retracted file has other rows.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
for name, data in ("level.csv", rows(1, 100)), ("stray.csv", rows(1, 100) if FAULT else rows(201, 300)):
    append(mesh.logger / name, data)
    until(lambda name=name: mesh.gauge.settle(2) and mesh.ada.may("get", f"gauge/{name}").rc == 0, "it is not saved")
mesh.ada("retract", next(it["id"] for it in mesh.ada.j("ls", "--objects", "gauge/stray.csv") if it["size"]))
s3 = serve_s3(mesh.ada)[0]
try:
    s3.get_object(Bucket="blindmesh", Key="gauge/level.csv")
except s3.exceptions.ClientError as error:
    verdict(True, str(error))
verdict(False, "S3 serves the log")
