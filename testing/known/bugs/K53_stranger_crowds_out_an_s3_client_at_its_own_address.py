"""A program with no keys keeps opening idle connections to a laptop's S3 port. A client with keys, at the same address,
has its requests cut off or kept waiting.

That breaks P113. Right: each is answered within five seconds, as it is with no stranger (--control).
"""

# Play: 20 s, race

import resource

from _known import *

import boto3  # isort: skip
from botocore.config import Config  # isort: skip

mesh = Mesh()
mesh.gauge.put("level.txt", b"1.42", "--wait")
_, url, keys = serve_s3(mesh.ada)
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
idle = collections.deque(maxlen=2000)


def crowd():
    while True:
        idle.append(socket.create_connection(("127.0.0.1", mesh.ada.port)))
        time.sleep(0.002)


def is_answered():
    s3 = boto3.client(
        "s3",
        endpoint_url=url,
        region_name="us-east-1",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
        config=Config(retries={"total_max_attempts": 1}, connect_timeout=5, read_timeout=5),
    )
    with suppress(Exception):
        return s3.get_object(Bucket="blindmesh", Key="gauge/level.txt")["Body"].read() == b"1.42"
    return False


assert is_answered()
if FAULT:
    background(crowd)
    until(lambda: len(idle) == idle.maxlen, "the stranger cannot connect")
answered = sum(is_answered() for _ in range(3))
verdict(answered < 3, f"{answered} of 3 requests are answered")
