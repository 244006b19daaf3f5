"""An S3 client lists on one connection and reads on another, as any with a pool does. A log is rotated in between.

Right: one that sends the listed ETag gets the rows, or an error. With --control it reads on the connection that listed.
"""

# Play: 5 s, race

import boto3
from _known import *

mesh = Mesh()
log = mesh.logger / "level.csv"
log.write_bytes(rows(1, 200))
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle()
s3, url, secrets = serve_s3(mesh.ada)
keys = {it["Key"]: it["ETag"] for it in s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]}
log.rename(mesh.logger / "level.csv.1")
log.write_bytes(rows(201, 203))
mesh.gauge.settle()
if FAULT:
    s3 = boto3.client(
        "s3",
        endpoint_url=url,
        region_name="us-east-1",
        aws_access_key_id=secrets["access_key"],
        aws_secret_access_key=secrets["secret_key"],
    )
try:
    read = b"".join(s3.get_object(Bucket="blindmesh", Key=key, IfMatch=keys[key])["Body"].read() for key in keys)
except s3.exceptions.ClientError as error:
    verdict(False, f"refused: {error}")
verdict(rows(1, 200) not in read, f"read {keys} with no error, and got {len(read.splitlines())} of 203 rows")
