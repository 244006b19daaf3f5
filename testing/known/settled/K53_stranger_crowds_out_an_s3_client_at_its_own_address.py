"""A program with no keys keeps opening connections to a laptop's S3 port, on which it says nothing, half a request or an
unsigned one. A client with keys, at the same address, has its requests cut off or kept waiting.

That breaks P113. Right: each is answered within five seconds, as it is with no stranger (--control).
"""

# Play: 30 s, race

import resource

from _known import *

import boto3  # isort: skip
from botocore.config import Config  # isort: skip

mesh = Mesh()
mesh.gauge.put("level.txt", b"1.42", "--wait")
_, url, keys = serve_s3(mesh.ada)
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
idle = collections.deque(maxlen=2000)
HEAD = b"PUT /blindmesh/ada/x HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n"
SAYINGS = {"nothing": b"", "half a head": HEAD, "no body": HEAD + b"\r\n", "unsigned": b"GET / HTTP/1.1\r\n\r\n"}
saying, opened = b"", 0


def crowd():
    global opened
    while True:
        idle.append(socket.create_connection(("127.0.0.1", mesh.ada.port)))
        with suppress(OSError):
            idle[-1].sendall(saying)
        opened += 1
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
FAULT and background(crowd)
answered = {}
for kind in SAYINGS:
    saying, enough = SAYINGS[kind], opened + idle.maxlen
    FAULT and until(lambda: opened >= enough, "the stranger cannot connect")
    answered[kind] = sum(is_answered() for _ in range(3))
verdict(min(answered.values()) < 3, f"of 3 requests, by what the stranger says, these are answered: {answered}")
