"""A file is saved again with other bytes of the same length. `aws s3 sync` exits 0, and
keeps the old copy. That breaks P50.

Right: it fetches the new version, as it does if its size differs (--control).
"""

# Play: 10 s, race, aws_s3_sync

from _known import *


def story(command):
    mesh = Mesh()
    mesh.gauge.put("level.txt", b"1.42", "--wait")
    _, url, keys = serve_s3(mesh.ada)
    env = {key: it for key, it in os.environ.items() if "proxy" not in key.lower() and key != "AWS_CA_BUNDLE"}
    env |= dict(
        HOME=str(mesh.root),
        AWS_ACCESS_KEY_ID=keys["access_key"],
        AWS_SECRET_ACCESS_KEY=keys["secret_key"],
        AWS_DEFAULT_REGION="us-east-1",
    )
    copy = lambda: sp.run([*command(url), mesh.root / "out"], env=env, capture_output=True)
    assert (first := copy()).returncode == 0, first.stderr
    time.sleep(3)
    new = b"9.99" if FAULT else b"10.99"
    mesh.gauge.put("level.txt", new, "--wait")
    code, kept = copy().returncode, (mesh.root / "out/level.txt").read_bytes()
    return code == 0 and kept != new, f"exit {code}; the copy has {kept}, and the mesh {new}"


def aws_s3_sync():
    return story(
        lambda url: [sys.executable, "-B", "-m", "awscli", "--endpoint-url", url, "s3", "sync", "s3://blindmesh/gauge"]
    )


play(aws_s3_sync)
