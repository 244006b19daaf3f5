"""A real S3 server on loopback, for the cold store."""

import threading

import boto3
from _mesh import *
from _needs import installed


def serve(name, *command, env=None):
    RUNNING[name] = subprocess.Popen(
        list(map(str, command)),
        env=os.environ | (env or {}),
        stdout=open(ROOT / f"{name}.log", "ab"),
        stderr=subprocess.STDOUT,
    )


def wait_for(p):
    for _ in range(600):
        try:
            return socket.create_connection(("127.0.0.1", p)).close()
        except OSError:
            time.sleep(0.1)


def garage():
    """Starts Garage (conda-forge) on loopback, with the bucket `cold`. Returns its port, keys, region and command line."""
    p, rpc = port(), port()
    conf = ROOT / "garage.toml"
    conf.write_text(
        f'metadata_dir="{ROOT}/gm"\ndata_dir="{ROOT}/gd"\ndb_engine="sqlite"\nreplication_factor=1\ncompression_level="none"\nrpc_bind_addr="127.0.0.1:{rpc}"\nrpc_public_addr="127.0.0.1:{rpc}"\nrpc_secret="{os.urandom(32).hex()}"\n[s3_api]\ns3_region="garage"\napi_bind_addr="127.0.0.1:{p}"\n'
    )
    serve("garage", installed("garage"), "-c", conf, "server")
    wait_for(p)
    wait_for(rpc)
    time.sleep(1)
    g = lambda *w: subprocess.run(["garage", "-c", conf, *w], capture_output=True, text=True, check=True).stdout
    key, secret = "GK" + os.urandom(12).hex(), os.urandom(32).hex()
    g("layout", "assign", "-z", "z", "-c", "1G", g("node", "id", "-q")[:16])
    g("layout", "apply", "--version", "1")
    time.sleep(1)
    g("bucket", "create", "cold")
    g("key", "import", "--yes", "-n", "k", key, secret)
    g("bucket", "allow", "--read", "--write", "cold", "--key", key)
    return p, key, secret, "garage", g


def client(p, key, secret, region):
    return boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{p}",
        aws_access_key_id=key,
        aws_secret_access_key=secret,
        region_name=region,
    )


def cold(p, key, secret, region, bucket="cold", **more):
    if "a1" in RUNNING:
        stop("a1")
    env = (
        dict(
            AWS_ENDPOINT=f"http://127.0.0.1:{p}",
            AWS_ACCESS_KEY_ID=key,
            AWS_SECRET_ACCESS_KEY=secret,
            AWS_REGION=region,
            AWS_ALLOW_HTTP="true",
        )
        | more
    )
    start("a1", "--cold-store", f"s3://{bucket}/river", "--hot-bytes", "0", env={k: v for k, v in env.items() if v})


def relay(to, bytes_per_s=None):
    """A TCP relay that counts what is sent to the bucket."""
    door, count = socket.create_server(("127.0.0.1", 0)), [0]

    def pump(a, b, up):
        try:
            while data := a.recv(1 << 16):
                b.sendall(data)
                count[0] += len(data) * up
                if up and bytes_per_s:
                    time.sleep(len(data) / bytes_per_s)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            a.close()
            b.close()

    def accept():
        while True:
            a = door.accept()[0]
            b = socket.create_connection(("127.0.0.1", to))
            for args in (a, b, 1), (b, a, 0):
                threading.Thread(target=pump, args=args, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return door.getsockname()[1], count


def alerts(node="a1"):
    return [f"{a.get('code')}: {a.get('message')}" if isinstance(a, dict) else a for a in status(node)["alerts"]]
