"""S3's `ListObjectVersions` with a delimiter lists a folder for a librarian that has saved no file.

Only the index is behind `admin/`. `ListObjectsV2` and `ls` rightly leave it out.

It breaks Q187 (a librarian's objects appear in no listing) and P173. Right: only `gauge/`. With --control there is no librarian.
"""

# Play: 10 s, steady

import os
import time

import boto3

from testing.fleet.samples import tar

from ..mesh import Mesh, free_address
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, address = mesh.admin, free_address()
    gauge.call("put", "--tar", "--wait", "-", data=tar({f"{it}.jpg": os.urandom(8) for it in range(600)}, time.time()))
    admin.start("--s3", address)
    if FAULT:
        admin.call("librarian", "appoint", "admin")
        admin.call("librarian", "update")
    (keys,) = admin.lines("s3-credentials")
    s3 = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://{address}",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
    )
    folders = [it["Prefix"] for it in s3.list_object_versions(Bucket="blindmesh", Delimiter="/")["CommonPrefixes"]]
    inside = s3.list_object_versions(Bucket="blindmesh", Prefix="admin/", Delimiter="/")
    inside = inside.get("Versions", []) + inside.get("CommonPrefixes", [])
    verdict(folders == ["gauge/"] and not inside, f"the folders are {folders}, and admin/ has {inside}")
