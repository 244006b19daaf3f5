"""A mesh's charter and its releases. Each release is a shell script, which runs the real program or misbehaves."""

import json
import shutil
from pathlib import Path

from ..fleet.samples import STAMP
from .mesh import PROGRAM, Mesh, Node
from .outcome import until


class Vault:
    """It gives the gateways a launcher whose trial takes `proof_s`, so make it before they start."""

    def __init__(self, mesh: Mesh, gateways: list[Node], proof_s: int = 1) -> None:
        self.mesh, self.desk = mesh, mesh.folder("vault")
        self.program = self.desk / "installed"
        shutil.copy(PROGRAM, self.program)
        # A program on trial speaks sixty times in the silence that its own file allows.
        self.program.with_suffix(".times").write_text(f"{proof_s * 1000} 3600000 7200000 7200000")
        self.sound = self.desk / "sound"
        self.sound.hardlink_to(self.program)
        self.sound.with_suffix(".times").write_text("0 6000 0 0")
        self._stamp = next(STAMP.finditer(self.program.read_bytes()))
        self.serial = int(self._stamp[1])
        for gateway in gateways:
            gateway.program = self.program
        mesh_id = mesh.admin.lines("charter")[0]["mesh"]
        key = mesh.admin.lines("release", "key", self.desk / "key", "--mesh", mesh_id)[0]["release_key"]
        (self.desk / "phrase").write_text(mesh.phrase)
        mesh.admin.call("charter", "--release-key", key, "--phrase-file", self.desk / "phrase", "--sync-timeout", "4m")

    def sign(self, body: str = "", step: int = 1) -> Path:
        """A release so many serials on, which runs `body` and then the real program."""
        stamp = self._stamp[0].replace(self._stamp[1], b"%010d" % (self.serial + step), 1).decode()
        script, release = self.desk / "script", self.desk / f"{step}.release"
        script.write_text(f'#!/bin/sh\n# {stamp}{body}\nexec {self.sound} "$@"\n')
        self.mesh.admin.call("release", "sign", script, "--key", self.desk / "key", "-o", release)
        return release

    def roll_out(self, body: str = "", step: int = 1, by: Node | None = None) -> None:
        (by or self.mesh.admin).call("upgrade", "*", self.sign(body, step), "--sync-timeout", "4m")

    def standing(self, gateway: Node, by: Node | None = None) -> tuple[str, int]:
        """What the office sees: the gateway's state, and how many serials on its proved program is."""
        report = json.loads((by or self.mesh.admin).call("upgrade", "--status", "--json", check=False).stdout)
        line = next(it for it in report["gateways"] if it["station"] == gateway.name)
        return line["state"], (line["release"] or self.serial) - self.serial

    def wait_for(self, gateway: Node, state: str, step: int) -> None:
        until(lambda: self.standing(gateway) == (state, step), f"the office never sees {state}")


def labels(gateway: Node) -> list[Path]:
    return sorted((gateway.dir / "programs").glob("*.label"))


def on_trial(gateway: Node) -> int | None:
    """The launcher's child."""
    assert gateway.process, "it is not running"
    pid = gateway.process.pid
    return next(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()), None)
