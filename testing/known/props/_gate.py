"""A gateway that watches a folder, and what a laptop then reads of it."""

import json
import shutil
import tempfile
import time
from pathlib import Path

import _mesh
from _mesh import ROOT, bm, start, stop

TODAYS = _mesh.PROGRAM
HEADER = "time,record,level,temp,battery\n"


class Station:
    def __init__(self, name="gauge", *flags, interval="300ms"):
        self.name, self.folder = name, ROOT / f"{name}-logger"
        self.flags = ["--watch", self.folder, "--watch-interval", interval, *flags]
        self.folder.mkdir(exist_ok=True)

    def __truediv__(self, name):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def start(self, *more):
        start(self.name, *self.flags, *more)
        return self

    def stop(self, *how):
        stop(self.name, *how)

    def add(self, name, data):
        with open(self / name, "ab") as file:
            file.write(data.encode() if isinstance(data, str) else data)

    def sync(self, pause=1.0, check=True, seconds=60):
        time.sleep(pause)
        flags = ["--allow-held-back"] * (_mesh.PROGRAM == TODAYS)
        return bm(self.name, "sync", *flags, "--timeout", f"{seconds}s", check=check, timeout=seconds + 140)

    def mirror(self):
        """The files that `get -r` gives into a new folder, its exit code, and its warnings."""
        out = Path(tempfile.mkdtemp(dir=ROOT))
        run = bm("ada", "get", "-r", f"{self.name}/", "-o", out, check=False)
        paths = [
            it
            for it in out.rglob("*")
            if it.is_file() and not any(p.startswith(".") for p in it.relative_to(out).parts)
        ]
        files = {str(it.relative_to(out)).removeprefix(f"{self.name}/"): it.read_bytes() for it in paths}
        shutil.rmtree(out)
        return files, run.returncode, warnings(run)

    def get(self, name):
        run = bm("ada", "get", f"{self.name}/{name}", check=False)
        return run.stdout, run.returncode, run.stderr.decode(errors="replace").strip()

    def names(self, *flags):
        run = bm("ada", "ls", *(flags or ["--names"]), "--json", f"{self.name}/", check=False)
        return [(it["name"].split("/", 1)[1], it["size"]) for it in map(json.loads, run.stdout.splitlines())]

    def alerts(self):
        return json.loads(bm(self.name, "status", "--json", check=False).stdout)["alerts"]


def warnings(run):
    """Anything at all on standard error counts."""
    return run.stderr.decode(errors="replace").splitlines()
