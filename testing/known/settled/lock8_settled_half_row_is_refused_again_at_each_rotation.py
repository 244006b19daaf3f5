"""An admin settles a log that ends in half a row, so that S3 serves it. At its next rotation S3 refuses it again.

Its bytes are the same. A logger that renames `level.csv.1` to `level.csv.2`, and so on, needs a new `settle` each day, and until then every
S3 query whose pattern has that log fails. That breaks P20, and S3.md, by which settling ends the refusal. The cause is in reader/src/resolve.rs:
`Flaw::HalfRow` asks whether the file's last part is settled, and each rename is a new part with no bytes.
Right: S3 goes on serving it. With --control it is not renamed.
"""

# Play: 15 s, race

import re

from _known import *

mesh, name = Mesh(), "level.csv.1"
append(mesh.logger / name, data := rows(1, 30)[:-3])
mesh.gauge.watch(mesh.logger, "--watch-finished-after", "2s")
until(lambda: mesh.gauge.settle() and "half a row" in mesh.ada.may("get", f"gauge/{name}").err, "no read warns")
mesh.ada("settle", re.findall("[0-9a-f]{64}", mesh.ada("get", f"gauge/{name}").err)[0])
s3 = serve_s3(mesh.ada)[0]
assert s3.get_object(Bucket="blindmesh", Key=f"gauge/{name}")["Body"].read() == data
if FAULT:
    (mesh.logger / name).rename(mesh.logger / (name := "level.csv.2"))
until(lambda: mesh.gauge.settle(4) and mesh.ada.may("get", f"gauge/{name}").out == data, "the rename is not saved")
try:
    s3.get_object(Bucket="blindmesh", Key=f"gauge/{name}")
except s3.exceptions.ClientError as error:
    verdict(True, str(error)[:200])
verdict(False, "S3 serves the log")
