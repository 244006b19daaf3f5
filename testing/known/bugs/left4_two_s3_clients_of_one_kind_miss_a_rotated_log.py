"""An S3 client lists, and a log is then rotated. A second client with the same `User-Agent` lists too. The first now reads on a new
connection. Every request gets 200, and it has 3 rows of 203 (P50).

Right: it gets the old rows or an error. With --control the second client does not list.
"""

# Play: 10 s, race

import boto3
from _known import *

mesh = Mesh()
(log := mesh.logger / "level.csv").write_bytes(rows(1, 200))
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle()
first, url, secrets = serve_s3(mesh.ada)
keys = {"aws_access_key_id": secrets["access_key"], "aws_secret_access_key": secrets["secret_key"]}
connect = lambda: boto3.client("s3", "us-east-1", endpoint_url=url, **keys)
listed = lambda by: [it["Key"] for it in by.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]]

assert listed(first) == ["gauge/level.csv"]
log.rename(mesh.logger / "level.csv.1")
log.write_bytes(rows(201, 203))
until(lambda: mesh.gauge.settle() and mesh.ada.may("get", "gauge/level.csv").out == rows(201, 203), "no rotation arrives")
FAULT and listed(connect())
try:
    got = connect().get_object(Bucket="blindmesh", Key="gauge/level.csv")["Body"].read()
except first.exceptions.ClientError as error:
    verdict(False, str(error))
verdict(rows(1, 200) not in got, f"it reads all that it listed, and has {len(got.splitlines())} rows of 203")
