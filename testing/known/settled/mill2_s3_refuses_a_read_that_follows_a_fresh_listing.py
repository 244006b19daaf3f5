"""S3 answers 409 `MovedSinceListed` to a client whose last listing came after the rotation, and is right.

A boto3 program polls a station: it lists it, and reads each file, in a few threads. It skips files that it has already. Its pool
has several connections, and each keeps the notes of whichever listing it last carried. A log is rotated between two polls. The
next listing has both files, but a read of the new log fails if it takes a connection that carried an earlier listing.

That breaks S3.md, by which only a rotation between a listing and its read gives this, and to list again mends it. The cause is
`Unread::check` in frontends/src/s3/unread.rs. Right: the read succeeds. With --control the pool has one connection.
"""

# Play: 20 s, race

from concurrent.futures import ThreadPoolExecutor

import boto3
from _client import start_s3
from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
address, key, secret = start_s3("ada")
s3 = boto3.client(
    "s3", "us-east-1", endpoint_url=f"http://{address}", aws_access_key_id=key, aws_secret_access_key=secret
)
known, refusals = set(), []


def read(name):
    try:
        s3.get_object(Bucket="blindmesh", Key=name)["Body"].read()
    except s3.exceptions.ClientError as error:
        refusals.append(str(error))


def poll():
    listed = {(it["Key"], it["ETag"]) for it in s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]}
    with ThreadPoolExecutor(8 if FAULT else 1) as pool:
        list(pool.map(read, [name for name, _ in listed - known]))
    known.update(listed)


for day in range(6):
    for sensor in range(4):
        if day:
            (gauge / f"{sensor}.csv").rename(gauge / f"{sensor}.csv.{day}")
        gauge.add(f"{sensor}.csv", csv(day * 400 + sensor * 100, 100))
    gauge.sync()
    poll()
    poll()
verdict(refusals, f"{len(refusals)} reads failed, though nothing moved during any poll: {refusals[:1]}")
