"""An admin retracts a needless copy of a log. The log itself then reads with a warning, and S3 refuses it.

Right: it reads as before.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
for name in "level.csv", "copy.csv":
    (mesh.logger / name).write_bytes(rows(1, 20))
    mesh.gauge.settle(3)
(copy,) = [it for it in mesh.ada.j("ls", "--objects", "gauge/copy.csv") if it["size"]]
mesh.ada("retract", copy["id"])
read, s3 = mesh.ada.may("get", "gauge/level.csv"), serve_s3(mesh.ada)[0]
try:
    body = s3.get_object(Bucket="blindmesh", Key="gauge/level.csv")["Body"].read()
except s3.exceptions.ClientError as error:
    body = error
verdict(not is_silent(read) or body != rows(1, 20), f"get: {said(read)}; S3: {str(body)[:100]}")
