"""An S3 client sends a file with a trailing checksum, as one `aws-chunked` chunk, which the format allows and which
Amazon's SDK for Rust has done by default. The gateway keeps all of the chunk in memory before it saves a byte, so one
upload of 200 MiB takes it far beyond its 32 MiB. On a gateway's real hardware that ends the process.

That breaks P111: no whole object is ever in memory, and a gateway stays within 32 MiB.

Right: the upload is saved, or refused, in bounded memory. With --control the same upload has chunks of 64 KiB.
"""

# Play: 10 s, steady

import base64
import http.client
import zlib

from _mesh import *
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

bm("ada", "init", "--name", "ada")
enrol("gateway", ["gauge"], "--sync-timeout", "0s")
number = port()
start("gauge", "--s3", number)
keys = json.loads(bm("gauge", "s3-credentials", "--json").stdout)


def peak_mib():
    return int(Path(f"/proc/{RUNNING['gauge'].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


film = os.urandom(200 << 20)
size = len(film) if FAULT else 64 << 10
body = b"".join(b"%x\r\n%s\r\n" % (size, film[at : at + size]) for at in range(0, len(film), size))
body += b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % base64.b64encode(zlib.crc32(film).to_bytes(4, "big"))
request = AWSRequest(
    "PUT",
    f"http://127.0.0.1:{number}/blindmesh/film.mp4",
    headers={
        "Content-Encoding": "aws-chunked",
        "Content-Length": str(len(body)),
        "X-Amz-Trailer": "x-amz-checksum-crc32",
        "X-Amz-Decoded-Content-Length": str(len(film)),
    },
)
request.context["checksum"] = {"request_algorithm": {"in": "trailer"}}
S3SigV4Auth(Credentials(keys["access_key"], keys["secret_key"]), "s3", "us-east-1").add_auth(request)
before, connection = peak_mib(), http.client.HTTPConnection("127.0.0.1", number, timeout=100)
try:
    connection.request("PUT", "/blindmesh/film.mp4", body, dict(request.headers))
    answer = connection.getresponse().status
except ConnectionError as error:
    answer = repr(error)
if not FAULT and answer != 200:
    sys.exit(print("the upload failed:", answer) or 2)
verdict(
    peak_mib() > 64,
    f"an upload of 200 MiB in chunks of {size >> 10} KiB is answered {answer}, and the gateway's peak goes from {before} MiB to {peak_mib()}",
)
