"""An S3 client lists on one connection and reads on another, as any with a pool does. Its logs are rotated in between.
Every request gets 200, and it misses the old files.

Right: it gets the rows or an error, also after a restart, after another program's listing, and if it asks with `HEAD` first.
Once it has listed again, nothing is refused. With --control it reads on the connection that listed.
"""

# Play: 10 s, race

import boto3
from _known import *
from botocore.config import Config

mesh = Mesh()
CASES = ("pool", "head", "handed-on", "other-lister", "restart")
for number, case in enumerate(CASES):
    (mesh.logger / f"{case}.csv").write_bytes(rows(number * 300, number * 300 + 200))
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle()
s3, url, secrets = serve_s3(mesh.ada)


def client(**config):
    keys = {"aws_access_key_id": secrets["access_key"], "aws_secret_access_key": secrets["secret_key"]}
    return boto3.client("s3", "us-east-1", endpoint_url=url, config=Config(**config), **keys) if FAULT else s3


def listed(by, prefix="gauge/"):
    return [it["Key"] for it in by.list_objects_v2(Bucket="blindmesh", Prefix=prefix)["Contents"]]


def is_served(case, by, **conditions):
    try:
        return bool(by.get_object(Bucket="blindmesh", Key=f"gauge/{case}.csv", **conditions)["Body"].read())
    except by.exceptions.ClientError as error:
        assert "MovedSinceListed" in str(error), error
        return False


listed(s3)
for number, case in enumerate(CASES):
    log = mesh.logger / f"{case}.csv"
    log.rename(mesh.logger / f"{case}.csv.1")
    log.write_bytes(rows(number * 300 + 201, number * 300 + 203))
mesh.gauge.settle()
other = client(user_agent="other/1")
served = {"pool": is_served("pool", client()), "handed-on": is_served("handed-on", other)}
if FAULT:
    tag = s3.head_object(Bucket="blindmesh", Key="gauge/head.csv")["ETag"]
    served["head"] = is_served("head", client(), IfMatch=tag)
    listed(other, "gauge/other-lister")
    assert is_served("other-lister", other), "a program is refused for another's listing, though it has its own"
    served["other-lister"] = is_served("other-lister", client())
    mesh.ada.restart("--s3", mesh.ada.port)
    served["restart"] = is_served("restart", client())
listed(s3)
refused = [case for case in CASES if not is_served(case, client())]
missed = [case for case in served if served[case]]
verdict(missed or refused, f"the old log is missed in silence in {missed}, and a fresh listing is refused in {refused}")
