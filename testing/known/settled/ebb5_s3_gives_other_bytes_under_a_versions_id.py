"""Through S3, a log's `VersionId` gave other bytes, with a 200, once an earlier save of that log was retracted.

That broke P30. Right: the same bytes, or a refusal, which offers another id for the rows that are left. With --control nothing is retracted.
"""

# Play: 15 s, steady

import re

from _known import *
from botocore.exceptions import ClientError

mesh = Mesh()
gauge, ada = mesh.gauge, mesh.ada
gauge.watch(mesh.logger, "--watch-logs", "*.dat")
for day in 1, 2, 3:
    append(mesh.logger / "level.dat", rows(day, day))
    gauge.settle(0)
s3, log = serve_s3(ada)[0], {"Bucket": "blindmesh", "Key": "gauge/level.dat"}
cited = s3.get_object(**log)
assert cited["Body"].read() == rows(1, 3)
FAULT and ada("retract", ada.j("ls", "--objects", "gauge/")[1]["id"])
try:
    again = s3.get_object(**log, VersionId=cited["VersionId"])["Body"].read()
    verdict(again != rows(1, 3), f"the id gives {again}")
except ClientError as refusal:
    left = s3.get_object(**log, VersionId=re.search(r"VersionId ([\w-]+)", str(refusal))[1])["Body"].read()
    verdict(not FAULT or left != rows(1, 1) + rows(3, 3), f"{refusal} That gives {left}")
