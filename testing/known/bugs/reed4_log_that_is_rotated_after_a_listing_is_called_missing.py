"""A listed log that is rotated, and has no successor yet, is called a missing file by Python and by S3.

Python raises `FileNotFoundError`, which libraries pass over, and S3 answers 404. Neither tells the client to list again, so one that
skips missing files has none of that log's confirmed rows.

It breaks Q243 (`open` raises `NotWhole` once) and Q239 (the first `GET` gets 409 `MovedSinceListed`). Right: those two answers.
With --control the logger begins its next file at once.
"""

# Play: 10 s, steady

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from blindmesh import NotWhole
from blindmesh.filesystem import FileSystem
from testing.known.mesh import Mesh, free_address
from testing.known.outcome import FAULT, setup, verdict

ROWS = b"time,Level\n2026-11-01 00:00,0.45\n"

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    laptop, address, log = mesh.admin, free_address(), mesh.folder() / "level.csv"
    log.write_bytes(ROWS)
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    laptop.start("--s3", address)
    gauge.call("sync")
    mesh.until_reads("gauge/level.csv", ROWS)
    (keys,) = laptop.lines("s3-credentials")
    s3 = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://{address}",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
        config=Config(retries={"max_attempts": 0}),
    )
    files = FileSystem(laptop.dir)
    setup(files.glob("gauge/*.csv") == ["gauge/level.csv"], "Python does not list the log")
    setup(s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["KeyCount"] == 1, "S3 does not list the log")

    log.rename(log.with_name("level-2026-11-01.csv"))
    if not FAULT:
        log.write_bytes(b"time,Level\n2026-11-02 00:00,0.46\n")
    gauge.call("sync")
    mesh.until_reads("gauge/level-2026-11-01.csv", ROWS)

    answers = []
    for read in lambda: files.open("gauge/level.csv"), lambda: s3.get_object(Bucket="blindmesh", Key="gauge/level.csv"):
        try:
            read()
            answers.append("a file")
        except (NotWhole, FileNotFoundError) as error:
            answers.append(type(error).__name__)
        except ClientError as error:
            answers.append(error.response["Error"]["Code"])
    verdict(answers == ["NotWhole", "MovedSinceListed"], f"Python and S3 answer {answers}")
