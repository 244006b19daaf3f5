"""S3 answers 200 to a presigned upload, and ignores the `x-amz-` parameters in its signed query.

A presigner may put those there in the place of headers. Metadata is then lost, tags are not refused, and a copy saves an empty
file as the latest version of its destination.

It breaks Q240 (tags "are refused, and not ignored") and P16. Right: each request does what it asks, or is refused.
With --control the same values are sent as signed headers.
"""

# Play: 5 s, steady

from http.client import HTTPConnection
from urllib.parse import urlencode

import boto3
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from testing.known.mesh import Mesh, free_address
from testing.known.outcome import FAULT, verdict

ROWS = b"time,Level\n2026-11-01 00:00,0.45\n"

with Mesh() as mesh:
    mesh.usual()
    laptop, address = mesh.admin, free_address()
    laptop.start("--s3", address)
    (keys,) = laptop.lines("s3-credentials")
    key, secret = keys["access_key"], keys["secret_key"]
    s3 = boto3.client(
        "s3", "us-east-1", endpoint_url=f"http://{address}", aws_access_key_id=key, aws_secret_access_key=secret
    )

    def is_taken(name, asked, body):
        query, headers = (f"?{urlencode(asked)}", {}) if FAULT else ("", asked)
        request = AWSRequest("PUT", f"http://{address}/blindmesh/admin/{name}{query}", headers)
        S3SigV4QueryAuth(Credentials(key, secret), "s3", "us-east-1").add_auth(request)
        connection = HTTPConnection(address)
        connection.request("PUT", request.url.removeprefix(f"http://{address}"), body, headers)
        return connection.getresponse().status == 200

    def read(name):
        return s3.get_object(Bucket="blindmesh", Key=f"admin/{name}")

    wrongs = []
    if is_taken("level.csv", {"x-amz-meta-sensor": "7"}, ROWS) and read("level.csv")["Metadata"] != {"sensor": "7"}:
        wrongs.append("the metadata is lost")
    if is_taken("tagged.csv", {"x-amz-tagging": "site=weir"}, ROWS):
        wrongs.append("tags are ignored")
    s3.put_object(Bucket="blindmesh", Key="admin/source.csv", Body=ROWS)
    if is_taken("copy.csv", {"x-amz-copy-source": "blindmesh/admin/source.csv"}, b""):
        copy = read("copy.csv")["Body"].read()
        wrongs += [f"the copy is {copy!r}"] if copy != ROWS else []
    verdict(not wrongs, f"after replies of 200, {wrongs}")
