"""COLD-STORE.md says to put its variables in /etc/default/blindmesh, and systemd reads them otherwise than a shell.

It takes one variable from a line, and keeps a comment as part of the value. This has systemd's own parser read them.
"""

# Play: 1 s, steady

import re
import shlex
import subprocess
import tempfile
from pathlib import Path

from ..outcome import setup, skip_unless, verdict

PARSER = Path("/usr/lib/systemd/user-environment-generators/30-systemd-environment-d-generator")
skip_unless(PARSER.exists(), "systemd is not installed")
lines = re.findall(r"^(?:export )?(AWS_.*)", (Path(__file__).parents[3] / "docs/COLD-STORE.md").read_text(), re.M)
meant = dict(word.split("=", 1) for line in lines for word in shlex.split(line, comments=True))
setup(meant, "the page has no variables")
home = Path(tempfile.mkdtemp())
(home / "environment.d").mkdir()
(home / "environment.d/blindmesh.conf").write_text("\n".join(lines) + "\n")
parsed = subprocess.check_output([PARSER], env={"XDG_CONFIG_HOME": str(home), "HOME": str(home)}, text=True)
read = dict(word.split("=", 1) for word in shlex.split(parsed) if word.startswith("AWS_"))
verdict(read == meant, f"the page means {meant}, and systemd reads {read}")
