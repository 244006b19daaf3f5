"""A page of `ListObjectVersions` ends at a watched file, which gains a row before the next page is asked for. Its
version's id has then changed, and the next page is refused with 400 "The markers name no version", which no client
retries. So a live mesh's versions cannot be listed reliably, though "a client may keep a token for as long as it
likes".

Right: the listing goes on after that version.
"""

from botocore.exceptions import ClientError

from ..mesh import Mesh, append
from ..outcome import FAULT, until, verdict
from ..s3 import s3_get, start_s3

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    s3, logger = start_s3(admin), mesh.root / "logger"
    logger.mkdir()
    gauge.start("--watch", logger, "--watch-interval", "50ms", "--watch-gather-for", "0s")
    for name in "level.csv", "rain.csv":
        append(logger / name, b"1\n")
        until(lambda: s3_get(s3, f"gauge/{name}")[0] == 200, "a row does not arrive")
    page = s3.list_object_versions(Bucket="blindmesh", MaxKeys=1)
    if FAULT:
        append(logger / "level.csv", b"2\n")
        until(lambda: s3_get(s3, "gauge/level.csv")[1] == b"1\n2\n", "the new row does not arrive")
    try:
        page = s3.list_object_versions(
            Bucket="blindmesh", KeyMarker=page["NextKeyMarker"], VersionIdMarker=page["NextVersionIdMarker"]
        )
    except ClientError as error:
        verdict(False, error)
    verdict("gauge/rain.csv" in [it["Key"] for it in page["Versions"]], "the second page lacks the second file")
