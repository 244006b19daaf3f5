"""An archive runs with `--proxy` ("Dial everything through this proxy") and `--rate-limit 1MB`. Its cold store heeds
neither: it dials the bucket directly, and moves its files there as fast as the line goes.

That breaks the rule that with `--proxy`, everything is dialled through that proxy and the rule that `rate-limit` bounds
what a node sends.

Right: the proxy is asked for the bucket, and 42 MB take about 42 seconds; or `run` refuses the settings together. With
--control the archive has no cold store, and the same is asked of what it fetches from the other archives.
"""

# Play: 50 s, race

from _bucket import *

asked, door = set(), socket.create_server(("127.0.0.1", 0))


def pump(a, b):
    try:
        while data := a.recv(1 << 16):
            b.sendall(data)
        b.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def socks(a):
    take = lambda count: a.recv(count, socket.MSG_WAITALL)
    try:
        take(take(2)[1])
        a.sendall(b"\5\0")
        kind = take(4)[3]
        take({1: 4, 4: 16}.get(kind) or take(1)[0])
        wanted = int.from_bytes(take(2), "big")
        asked.add(wanted)
        b = socket.create_connection(("127.0.0.1", wanted))
        a.sendall(b"\5\0\0\1" + bytes(6))
    except (OSError, IndexError):
        return a.close()
    threading.Thread(target=pump, args=(b, a), daemon=True).start()
    pump(a, b)


def accept():
    while True:
        threading.Thread(target=socks, args=(door.accept()[0],), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()

p, key, secret, region, _ = garage()
mesh(archives=4)
if not FAULT:
    stop("a1")
for n in range(2):
    bm("gauge", "put", "--wait", "--name", f"film-{n}", "-", data=os.urandom(20 << 20))
local = lambda: len(list((ROOT / "a1/data/large").glob("*")))
if FAULT:
    bm("a1", "sync")
    stop("a1")
flags = ["--proxy", f"socks5://127.0.0.1:{door.getsockname()[1]}", "--rate-limit", "1MB"] + FAULT * [
    "--cold-store",
    "s3://cold/river",
    "--hot-bytes",
    "0",
]
began = time.monotonic()
start(
    "a1",
    *flags,
    env=dict(
        AWS_ENDPOINT=f"http://127.0.0.1:{p}", AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret, AWS_REGION=region
    ),
)
if RUNNING["a1"].poll() is not None:
    verdict(False, "run refuses these settings")
if not within(100, lambda: local() == (0 if FAULT else 2)):
    sys.exit(print("the files did not go") or 2)
took, is_proxied = time.monotonic() - began, p in asked if FAULT else bool(asked)
verdict(
    not is_proxied or took < 20,
    f"42 MB took {took:.1f} s under a limit of 1 MB a second; dialled through the proxy: {is_proxied}",
)
