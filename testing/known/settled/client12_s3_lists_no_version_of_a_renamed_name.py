"""`ListObjectVersions` leaves out every version of a name, once the last file of that name has been renamed.

A camera overwrites latest.jpg three times, and somebody then renames it. The first two pictures are now only versions
of latest.jpg. `ls --versions` lists them, and S3 reads them by their ids. But S3's listing of versions has none of
them, with no error and no `x-blindmesh-doubt`. So a backup of all versions through S3 lacks them.

It breaks S3.md ("lists all but the suspect and retracted ones") and P50. Right: S3 lists what `ls --versions` does.
With --control the file keeps its name.
"""

# Play: 10 s, race

import json
import os

from _client import QUICK, log
from _mesh import FAULT, LOGGER, bm, mesh, serve_s3, settle, start, verdict

mesh()
start("gauge", *QUICK)
s3 = serve_s3()
pictures = [os.urandom(3000) for _ in range(3)]
for picture in pictures:
    log("latest.jpg", picture, "wb")
    settle()
if FAULT:
    os.rename(LOGGER / "latest.jpg", LOGGER / "upstream.jpg")
    settle()
known = map(json.loads, bm("ada", "ls", "--versions", "--json").stdout.splitlines())
read = lambda key, version: s3.get_object(Bucket="blindmesh", Key=key, VersionId=version)["Body"].read()
assert {read(line["name"], line["id"]) for line in known} == set(pictures)
listing = s3.list_object_versions(Bucket="blindmesh")
listed = {read(version["Key"], version["VersionId"]) for version in listing["Versions"]}
doubt = listing["ResponseMetadata"]["HTTPHeaders"].get("x-blindmesh-doubt")
verdict(
    listed != set(pictures),
    f"ListObjectVersions leads to {len(listed)} of the 3 pictures that `ls --versions` lists; doubt: {doubt}",
)
