"""A simple logger uploads to a presigned URL, and leaves out `Content-Length`. The gateway answers 200, drops the readings, and saves an
empty file as the name's latest version.

Right: the upload is refused, as Amazon does with 411, or its bytes are saved. With --control it has its length.
"""

# Play: 10 s, steady

import socket
from urllib.parse import urlsplit

import boto3
from botocore.config import Config

from ..mesh import Mesh, free_address
from ..outcome import FAULT, said, verdict

ROWS = b"2027-01-10T12:00:00,1.25\n"

with Mesh() as mesh:
    [gauge] = mesh.usual()
    address = free_address()
    gauge.start("--s3", address)
    keys = gauge.lines("s3-credentials")[0]
    client = boto3.client(
        "s3",
        endpoint_url=f"http://{address}",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
        region_name="us-east-1",
        config=Config(signature_version="s3v4"),
    )
    url = urlsplit(client.generate_presigned_url("put_object", Params={"Bucket": keys["bucket"], "Key": "level.csv"}))
    length = "" if FAULT else f"Content-Length: {len(ROWS)}\r\n"
    with socket.create_connection((url.hostname, url.port), timeout=90) as line:
        line.sendall(f"PUT {url.path}?{url.query} HTTP/1.0\r\nHost: {address}\r\n{length}\r\n".encode() + ROWS)
        status = line.recv(4096).split(b"\r\n")[0]
    gauge.call("sync")
    read = mesh.admin.call("get", "gauge/level.csv", check=False)
    verdict(b" 200" not in status or read.stdout == ROWS, f"the upload gets {status}, and get gives {said(read)}")
