"""Programs that not every machine has. A script that lacks one is skipped."""

import os
import shutil

from testing.known.outcome import skip_unless


def old(commit):
    """The program of an earlier release."""
    program = os.path.join(os.environ.get("BLINDMESH_OLDS", ""), commit, "blindmesh")
    skip_unless(os.path.exists(program), f"it needs release {commit}, which scripts/build-earlier-releases.sh builds")
    return program


def installed(server):
    skip_unless(
        shutil.which(server), f"it needs {server}, which scripts/install-test-tools.sh installs with micromamba"
    )
    return server
