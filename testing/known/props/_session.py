"""Which archives a gateway is connected to.

With fewer than three archives up, a gateway sends only to the one with which it has lately checked its roster. So a
script that wants a file on two archives must leave that one up.
"""

import json
import subprocess
from pathlib import Path


def is_connected(gateway_process, archive_folder):
    address = json.loads(Path(archive_folder, "identity/profile.json").read_text())["address"]
    listing = subprocess.run(["ss", "-Htnp", "state", "established", "dst", address], capture_output=True, text=True)
    return f"pid={gateway_process.pid}," in listing.stdout
