"""What the scripts about running a mesh share: a cold store, and rescues.

$BLINDMESH_OLDS/COMMIT/blindmesh are earlier releases, and $BLINDMESH_READER is the folder tools/reader (by default,
under the current folder).
"""

from _needs import installed, old
from _node import *

READER = os.path.abspath(os.environ.get("BLINDMESH_READER", "tools/reader"))
os.environ.update(
    AWS_ENDPOINT="http://127.0.0.1:9000",
    AWS_ALLOW_HTTP="true",
    AWS_ACCESS_KEY_ID="testing-key",
    AWS_SECRET_ACCESS_KEY="testing-secret",
    AWS_REGION="us-east-1",
)


class Minio:
    """A real S3 server on loopback, with the bucket `cold`. `minio` must be on the PATH."""

    def __init__(s):
        s.p, s.dir = None, ROOT / "minio"
        s.start().client.create_bucket(Bucket="cold")

    def start(s):
        import boto3

        env = os.environ | dict(
            MINIO_ROOT_USER="testing-key",
            MINIO_ROOT_PASSWORD="testing-secret",
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
            HOME=str(ROOT),
        )
        s.p = sp.Popen(
            [installed("minio"), "server", "--address", "127.0.0.1:9000", s.dir],
            env=env,
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
        CHILDREN.append(s.p)
        s.client = boto3.client(
            "s3",
            endpoint_url="http://127.0.0.1:9000",
            aws_access_key_id="testing-key",
            aws_secret_access_key="testing-secret",
            region_name="us-east-1",
        )
        for _ in range(100):
            try:
                socket.create_connection(("127.0.0.1", 9000)).close(), s.client.list_buckets()
                return s
            except Exception:
                time.sleep(0.2)
        raise Exception("minio does not start")

    def stop(s, how=signal.SIGTERM):
        s.p.send_signal(how), s.p.send_signal(signal.SIGCONT), s.p.wait()
        return s

    def keys(s):
        return [o["Key"] for o in s.client.list_objects_v2(Bucket="cold").get("Contents", [])]


def enrol(by, role, nodes, *flags, request=()):
    for node in nodes:
        node.ask = list(request)
    is_first = by.program == BIN and not any(n.p for n in NODES)
    return admit(by, role, nodes, *(["--sync-timeout", "0s"] if is_first else []), *flags)


def mesh(archives=3, program=BIN, request=()):
    """The admin `ada`, whose node is stopped, and running archives."""
    ada = found_by(Node("ada", program=program))
    A = enrol(ada, "archive", [Node(f"a{i}", program=program) for i in range(archives)], request=request)
    for a in A:
        a.start()
    ada("sync")
    return ada, A


def phrase():
    return (ROOT / "phrase").read_bytes()


def rescue(archives, *flags):
    """`recover read`"""
    out = Path(tempfile.mkdtemp(dir=ROOT))
    froms = [word for a in archives for word in ("--from", getattr(a, "dir", a))]
    return with_files(
        Node("nobody")(
            "recover", "read", "--stale", *froms, "--output", out, *flags, data=phrase(), ok=False, limit=200
        ),
        out,
    )


def python_reader(archives, *flags):
    out = Path(tempfile.mkdtemp(dir=ROOT))
    r = sp.run(
        [
            sys.executable,
            "-B",
            "-m",
            "blindmesh_reader",
            "--out",
            out,
            *flags,
            *(getattr(a, "dir", a) for a in archives),
        ],
        input=phrase(),
        capture_output=True,
        cwd=READER,
    )
    r.rc, r.out, r.err = r.returncode, r.stdout, r.stderr.decode(errors="replace").strip()
    r.said = f"exit {r.rc}: {r.out.decode().strip()!r} {r.err[-900:]!r}"
    return with_files(r, out)


def rows(first, count, tag=""):
    at = lambda i: time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 300 * i))
    return "".join(f"{at(i)},{tag}{i},{1200 + i * 7 % 13}\n" for i in range(first, first + count)).encode()


LOGGER = ROOT / "logger"
LOGGER.mkdir()
WATCH = ["--watch", LOGGER, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
NO_LINK = ["--proxy", "socks5://127.0.0.1:1"]


def rot(folder, ciphertext):
    """Flips two bits of this object, in whichever file of the folder has it. An outbox's parity is lost too."""
    for parity in folder.glob("parity-*"):
        parity.unlink()
    paths = [p for p in folder.iterdir() if p.is_file() and ciphertext in p.read_bytes()]
    assert paths, "the object was not found"
    for path in paths:
        data = bytearray(path.read_bytes())
        data[data.find(ciphertext) + 5] ^= 3
        path.write_bytes(data)


def count_rows(r):
    return {name: data.count(b"\n") for name, data in sorted(r.files.items())}
