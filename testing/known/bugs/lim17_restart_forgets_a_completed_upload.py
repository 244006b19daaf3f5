"""A client repeats `CompleteMultipartUpload`, since it missed the answer, and the gateway has restarted in between. It is told that there is no such upload, though the file is saved.

Right: it gets the same answer again (P54).
"""

# Play: 10 s, steady

import boto3
from botocore.exceptions import ClientError

from ..mesh import Mesh, free_address
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    address = free_address()
    gauge.start("--s3", address)
    keys = gauge.lines("s3-credentials")[0]
    login = {"aws_access_key_id": keys["access_key"], "aws_secret_access_key": keys["secret_key"]}
    client = boto3.client("s3", endpoint_url=f"http://{address}", region_name="us-east-1", **login)
    file = {"Bucket": keys["bucket"], "Key": "film.bin"}
    upload = file | {"UploadId": client.create_multipart_upload(**file)["UploadId"]}
    parts = {"Parts": [{"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"film")["ETag"]}]}
    first = client.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]
    if FAULT:
        gauge.restart("--s3", address)
    try:
        again = client.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]
    except ClientError as error:
        again = str(error)
    verdict(again == first, again)
