"""A laptop that runs with --stale and has no link answers 404 to an S3 `HEAD` or `GET` of a confirmed file.

That is how the manual has pinned files read offline. A file of a station that the laptop has not listed gets `NoSuchKey`,
though the node knows that it cannot tell, and the reply to a `HEAD` has no room for the words that say so.

It breaks Q233 ("A 404 means that there is certainly no such file") and P32. Right: the file, or 503.
With --control the link stays up.
"""

# Play: 10 s, steady

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from ..links import Link
from ..mesh import Mesh, free_address
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    laptop, address = mesh.admin, free_address()
    gauge.put("level.csv", b"time,Level\n2026-11-01 00:00,0.45\n", "--wait")
    link = Link().guard(laptop)
    if FAULT:
        link.cut()
    laptop.start("--s3", address, "--stale")
    (keys,) = laptop.lines("s3-credentials")
    s3 = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://{address}",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
        config=Config(retries={"max_attempts": 0}),
    )

    def status_of(call):
        try:
            return call(Bucket="blindmesh", Key="gauge/level.csv")["ResponseMetadata"]["HTTPStatusCode"]
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"]

    statuses = {"HEAD": status_of(s3.head_object), "GET": status_of(s3.get_object)}
    verdict(404 not in statuses.values(), f"a confirmed file gets {statuses}")
