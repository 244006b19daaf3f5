"""Three archives, a gateway and an analyst on loopback, in a folder that is deleted afterwards."""

import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .node import Node, admit, free_ports


@contextmanager
def small_mesh(program, workdir=None):
    """Gives the analyst `ada` and the gateway `gauge`, which are not started, and ports for them."""
    with ExitStack() as cleanup:
        root, ports = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=workdir))), free_ports()
        analyst, gateway = Node(program, root / "ada"), Node(program, root / "gauge")
        archives = {Node(program, root / f"archive-{n}"): f"127.0.0.1:{next(ports)}" for n in range(3)}
        analyst.output("init", "--name", analyst.name)
        admit(analyst, "archive", [(node, ["--address", at]) for node, at in archives.items()], root / "ticket")
        admit(analyst, "gateway", [(gateway, [])], root / "ticket")
        for node in [*archives, gateway]:
            node.output("join", root / "ticket")
        for node in [*archives, gateway, analyst]:
            cleanup.callback(node.stop)
        for node, address in archives.items():
            node.start(root / f"{node.name}.log", "--listen", address)
        yield analyst, gateway, ports
