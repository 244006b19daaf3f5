"""A small mesh, with firewalls, clocks and ways to damage a folder.

$BLINDMESH_OLDS/COMMIT/blindmesh are earlier releases. `--control` leaves the trigger out.
A script with several cases plays each on a mesh of its own. Give a case's name to play only that one.
"""

import collections
import struct
import traceback

from _needs import installed, old
from _node import *


def spawn(command, **more):
    CHILDREN.append(sp.Popen(list(map(str, command)), **more))
    return CHILDREN[-1]


class Mesh:
    """The admin's laptop `ada` and the gateway `gauge`, both stopped, and running archives."""

    def __init__(self, archives=3, program=BIN, request=lambda n: [], prepare=lambda mesh: None):
        self.root, self.program, self.nodes = Path(tempfile.mkdtemp(prefix="", dir=ROOT)), program, []
        self.ada, self.logger, self.phrase = self.node("ada"), self.root / "logger", self.root / "phrase"
        self.logger.mkdir()
        found_by(self.ada)
        self.A = self.enrol("archive", [f"a{n}" for n in range(archives)], request=request)
        (self.gauge,) = self.enrol("gateway", ["gauge"])
        prepare(self)
        for archive in self.A:
            archive.start()
        self.settle()

    def node(self, name, ask=()):
        self.nodes.append(Node(name, folder=self.root / name, program=self.program, ask=ask))
        return self.nodes[-1]

    def requests(self, role, names, request=lambda n: []):
        nodes = [self.node(name, request(n)) for n, name in enumerate(names)]
        return nodes, write_requests(role, nodes)

    def enrol(self, role, names, *flags, request=lambda n: [], by=None):
        nodes = [self.node(name, request(n)) for n, name in enumerate(names)]
        offline = [] if any(it.p for it in self.nodes) and not by or self.program != BIN else ["--sync-timeout", "0s"]
        return admit(by or self.ada, role, nodes, *offline, *flags)

    @classmethod
    def founded_with_archives(cls):
        """Only `ada` and three archives, of which none has run yet."""
        mesh = cls.__new__(cls)
        mesh.root, mesh.program, mesh.nodes = Path(tempfile.mkdtemp(prefix="", dir=ROOT)), BIN, []
        mesh.ada, (mesh.A, file) = mesh.node("ada"), mesh.requests("archive", ["a0", "a1", "a2"])
        mesh.ada("init", "--name", "ada", "--out", f"{file}.ticket", file)
        for archive in mesh.A:
            archive("join", f"{file}.ticket")
        return mesh

    def analyst(self, name, *flags):
        (node,) = self.enrol("analyst", [name], *flags)
        self.settle()
        node("sync")
        return node

    def settle(self):
        settle(self.ada, self.A)

    def spread(self):
        for archive in self.A:
            archive.p and archive("sync", "--timeout", "60s")

    def files(self, prefix="gauge/"):
        """What `get -r` gives, by name, and how it ended."""
        folder = Path(tempfile.mkdtemp(dir=self.root))
        run = self.ada.may("get", "-r", prefix, "-o", folder, "--json")
        return {
            str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("[!.]*") if path.is_file()
        }, run

    def tally(self):
        files, run = self.files()
        return collections.Counter(line for data in files.values() for line in data.splitlines()), sorted(files), run


class Firewall:
    """A SOCKS5 proxy through which these nodes dial from their next start. It reaches only the allowed archives."""

    def __init__(self, nodes, archives):
        self.open, door = [], socket.create_server(("127.0.0.1", next(PORTS)), backlog=256)
        self.allow(archives)
        for node in nodes:
            node.configure(f'proxy = "socks5://127.0.0.1:{door.getsockname()[1]}"')
        background(lambda: [background(self.serve, door.accept()[0]) for _ in iter(int, 1)])

    def allow(self, archives):
        self.ports = {archive.port for archive in archives}
        for port, *ends in list(self.open):
            port in self.ports or hang_up(*ends)

    def serve(self, near):
        take = lambda count: near.recv(count, socket.MSG_WAITALL)
        take(take(2)[1])
        near.sendall(b"\5\0")
        take(4 if take(4)[3] == 1 else take(1)[0])
        port, far = int.from_bytes(take(2), "big"), socket.socket()
        self.open.append((port, near, far))
        if port not in self.ports or far.connect_ex(("127.0.0.1", port)):
            return near.close(), far.close()
        for each in near, far:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        near.sendall(b"\5\0\0\1" + bytes(6))
        background(pump, far, near)
        pump(near, far)


def pump(source, sink):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
    finally:
        hang_up(source, sink)


def hang_up(*ends):
    for each in ends:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def overwrite(path, at, data, keeps_parity=False):
    """An outbox would mend that from the file's parity, so that is lost too."""
    keeps_parity or Path(path).with_name(f"parity-{Path(path).name}").unlink(missing_ok=True)
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(data)


def flip(path, at=None, bits=0b110, keeps_parity=False):
    """An outbox would undo a single bit."""
    data = path.read_bytes()
    at = len(data) // 2 if at is None else at
    overwrite(path, at, bytes([data[at] ^ bits]), keeps_parity)


def entries(log):
    """The place, kind and payload's length of each entry of a log, as docs/FORMAT.md has them."""
    data, at = log.read_bytes(), 0
    while at + 21 <= len(data) and data[at : at + 8] == data[:8]:
        kind, length = struct.unpack_from("<BI", data, at + 8)
        yield at, kind, length
        at += 21 + length


def rot_unsent(gateway, bits=0b110, keeps_parity=False):
    """Damages the longest entry of a stopped gateway's newest outbox log."""
    log = max(
        (gateway.dir / "data/outbox").glob("[0-9]*-*"), key=lambda it: (it.stat().st_size > 0, it.stat().st_mtime_ns)
    )
    at, _, length = max(entries(log), key=lambda it: it[2])
    flip(log, at + 21 + length * 3 // 4, bits, keeps_parity)


def rows(first, last):
    stamp = lambda n: time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_780_000_000 + 300 * n))
    return "".join(
        f"{stamp(n)},{n},{9 + n * 7919 % 97 / 100:.2f},{1000 + n * n * 104729 % 8999}\n" for n in range(first, last + 1)
    ).encode()


def noise(size):
    """Text that does not compress much."""
    return b"".join(os.urandom(31).hex().encode() + b"\n" for _ in range(size // 63))


def tar(files):
    import io
    import tarfile

    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as archive:
        for name, data in files:
            info = tarfile.TarInfo(name)
            info.size, info.mtime = len(data), int(time.time())
            archive.addfile(info, io.BytesIO(data))
    return out.getvalue()


def serve_s3(node):
    """Starts the node with S3. Gives a client, the address and the keys."""
    import boto3

    url = f"http://127.0.0.1:{node.port}"
    node.restart("--s3", node.port)
    keys = node.j("s3-credentials")[0]
    return (
        boto3.client(
            "s3",
            endpoint_url=url,
            region_name="us-east-1",
            aws_access_key_id=keys["access_key"],
            aws_secret_access_key=keys["secret_key"],
        ),
        url,
        keys,
    )


def filesystem(node):
    """The product's Python package, which is installed or on $PYTHONPATH."""
    os.environ["PATH"] = os.path.dirname(BIN) + ":" + os.environ["PATH"]
    import fsspec

    import blindmesh.filesystem

    (kind,) = [
        it
        for it in vars(blindmesh.filesystem).values()
        if isinstance(it, type) and getattr(it, "protocol", "") == "blindmesh"
    ]
    fsspec.register_implementation("blindmesh", kind, clobber=True)
    return fsspec.filesystem("blindmesh", dir=str(node.dir))


def clock(setting):
    """The environment in which a program has this clock, as `faketime` writes it."""
    library = sp.run(["faketime", "now", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True).stdout
    return dict(
        LD_PRELOAD=library.strip(),
        FAKETIME=setting,
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
        FAKETIME_DISABLE_SHM="1",
    )


def is_silent(run):
    return run.rc == 0 and not run.err


def said(run):
    return f"exit {run.rc}, {run.out[:40]!r}{'...' * (len(run.out) > 40)}, " + (
        f"stderr {run.err[:260]!r}" if run.err else "no warning"
    )


def play(*cases):
    """Each case gives whether it failed, and what it saw."""
    asked, outcomes = [it for it in sys.argv[1:] if it[0] != "-"], {}
    for case in cases:
        if not asked or case.__name__ in asked:
            try:
                failed, saw = case()
                outcomes[case.__name__] = "FAIL" if failed else "ok"
            except Exception as error:
                outcomes[case.__name__], saw = (
                    "UNSET",
                    f"{repr(error)[:500]} at lines {[it.lineno for it in traceback.extract_tb(error.__traceback__)]}",
                )
            print(f"{outcomes[case.__name__]} {case.__name__}: {saw}")
            end_children()
    print(", ".join(f"{name} {outcome}" for name, outcome in outcomes.items()))
    sys.exit(1 if "FAIL" in outcomes.values() else 2 if "UNSET" in outcomes.values() or not outcomes else 0)
