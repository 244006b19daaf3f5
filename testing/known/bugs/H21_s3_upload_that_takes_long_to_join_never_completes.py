"""`CompleteMultipartUpload` packs and encrypts the whole file before it sends a byte, and throws that work away when
the client's read timeout (60 s in boto3 and the AWS command line) ends the connection. So each retry starts from
nothing, and a file that takes longer than that to join can never be uploaded. This scales the timeout down to a fifth
of the join, and retries for three joins' time.

Right: the reply is kept alive as Amazon's is, or the work goes on so that a retry gets its answer. The control waits.
"""

import random
import time

from botocore.exceptions import ReadTimeoutError

from ..mesh import Mesh
from ..outcome import FAULT, verdict
from ..s3 import s3_client, start_s3

PART = 8 << 20


def upload(key):
    upload = {"Bucket": "blindmesh", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    tags = [s3.upload_part(**upload, PartNumber=number, Body=rows)["ETag"] for number in range(1, 7)]
    return {
        **upload,
        "MultipartUpload": {"Parts": [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(tags, 1)]},
    }


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    s3 = start_s3(gauge, read_timeout=280)
    rows = "".join(
        f"{1790000000 + i},{random.gauss(1.4, 0.1):.3f},{random.randrange(100)}\n" for i in range(PART // 18)
    ).encode()[:PART]
    request, began = upload("measured.csv"), time.monotonic()
    s3.complete_multipart_upload(**request)
    takes = time.monotonic() - began
    print(
        f"{6 * PART >> 20} MiB of rows take {takes:.1f} s to join here, so 60 s is {6 * PART * 60 / takes / 1e6:.0f} MB"
    )
    hasty = s3_client(gauge, gauge.s3_address, read_timeout=takes / 5 if FAULT else 280)
    request, began, tries = upload("rows.csv"), time.monotonic(), 0
    while time.monotonic() - began < 3 * takes:
        try:
            tries += 1
            hasty.complete_multipart_upload(**request)
            verdict(True, "", is_race=True)
        except ReadTimeoutError:
            pass
    time.sleep(1.5 * takes)
    gauge.call("sync")
    names = [line["name"] for line in mesh.admin.lines("ls", "--names")]
    verdict("gauge/rows.csv" in names, f"{tries} tries all timed out, and the mesh has only {names}", is_race=True)
