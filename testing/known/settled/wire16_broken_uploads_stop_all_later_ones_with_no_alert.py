"""After 256 multipart uploads have broken off, a gateway refuses every new one for a day, and raises no alert.

A logger that is reset, or whose cable drops, in mid-upload never aborts it, and begins afresh. At one try in five
minutes that takes under a day. Once the cable is mended, each of its uploads gets 503 SlowDown, while `status --check`
exits 0.

It breaks P98 and P2. Right: the upload is saved, or there is an alert. With --control there are 200 broken uploads.
"""

# Play: 5 s, race

import io
import os

from _mesh import FAULT, bm, mesh, serve_s3, status, verdict

mesh()
s3 = serve_s3("gauge")
for _ in range(256 if FAULT else 200):
    s3.create_multipart_upload(Bucket="blindmesh", Key="flood.mp4")
try:
    refusal = s3.upload_fileobj(io.BytesIO(os.urandom(9 << 20)), "blindmesh", "flood.mp4")
except s3.exceptions.ClientError as error:
    refusal = error
bm("gauge", "sync")
alerts = status("gauge")["alerts"]
verdict(refusal and not alerts, f"refusal: {refusal}; alerts: {alerts}")
