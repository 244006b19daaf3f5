"""A hundred clients each send a gateway's S3 the start of a large file, and pause. Each keeps its buffers meanwhile.

Right: the gateway's own memory stays within the 14 MiB that a release's code leaves it.
"""

import http.client
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
from botocore.config import Config

from ..mesh import Mesh
from ..outcome import FAULT, verdict, within

CLIENTS, ROOM_KIB, ADDRESS = 100 if FAULT else 2, 14 << 10, "127.0.0.1:9000"


def own_kib(node):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])


def begin_upload(path):
    client = http.client.HTTPConnection(ADDRESS)
    client.request("PUT", path, os.urandom(500_000), {"Content-Length": 9 << 20})
    return client


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.start("--s3", ADDRESS)
    keys, url = gauge.lines("s3-credentials")[0], f"http://{ADDRESS}"
    session = boto3.Session(keys["access_key"], keys["secret_key"])
    s3 = session.client("s3", "us-east-1", endpoint_url=url, config=Config(signature_version="s3v4"))
    path = s3.generate_presigned_url("put_object", {"Bucket": keys["bucket"], "Key": "photo.raw"}).removeprefix(url)
    clients = list(ThreadPoolExecutor(CLIENTS).map(begin_upload, [path] * CLIENTS))
    is_too_much = within(30, lambda: own_kib(gauge) > ROOM_KIB)
    verdict(not is_too_much, f"{len(clients)} uploads took {own_kib(gauge) >> 10} MiB")
