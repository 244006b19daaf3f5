"""Times a gateway's `put` beside plain tools, with its node stopped and running: python3 put.py PROGRAM [PICTURES]"""

import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

PROGRAM = Path(sys.argv[1]).resolve()
PICTURES = [Path(it).resolve() for it in sys.argv[2:]]


def timed(*command: object) -> str:
    began, child = time.monotonic(), subprocess.Popen([*map(str, command)], stdout=subprocess.DEVNULL)
    assert os.wait4(child.pid, 0)[1] == 0, command
    return f"{time.monotonic() - began:.2f} s"


def run(folder: str, *arguments: str) -> bytes:
    return subprocess.run([PROGRAM, "--dir", folder, *arguments], capture_output=True, check=True).stdout


with TemporaryDirectory(dir=".") as top:
    os.chdir(top)
    run("ada", "init", "--name", "ada")
    Path("request").write_bytes(run("fresh", "request", "--role", "gateway", "--name", "gauge"))
    run("ada", "admit", "--role", "gateway", "--out", "ticket", "request")
    run("fresh", "join", "ticket")
    dice = random.Random(1)
    with open("rows.csv", "w") as rows:
        for n in range(800_000):
            when = f"2026-01-{1 + n // 86400:02} {n // 3600 % 24:02}:{n // 60 % 60:02}:{n % 60:02}"
            rows.write(f"{when},{n},{2000 + dice.randrange(50)},{dice.uniform(11, 14):.2f}\n")
    Path("random").write_bytes(b"".join(os.urandom(10**6) for _ in range(500)))
    os.sync()
    print("zstd", timed("zstd", "-3q", "--single-thread", "rows.csv"))
    print("dd", timed("dd", "if=random", "of=copy", "bs=1M", "conv=fsync", "status=none"))
    os.remove("copy")
    for file in [Path("rows.csv"), Path("random"), *PICTURES]:
        for state in ("stopped", "running"):
            shutil.copytree("fresh", "gauge")
            command = [str(PROGRAM), "--dir", "gauge", "run"]
            node = subprocess.Popen(command, stderr=subprocess.DEVNULL) if state == "running" else None
            while node and not Path("gauge/run/socket").exists():
                time.sleep(0.1)
            took = timed(PROGRAM, "--dir", "gauge", "put", file)
            print(file.name, state, took, sum(it.stat().st_size for it in Path("gauge/data/outbox").iterdir()), "bytes")
            if node:
                node.terminate()
                node.wait()
            shutil.rmtree("gauge")
    os.chdir("..")
