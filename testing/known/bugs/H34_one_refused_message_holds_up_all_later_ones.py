"""The target of `--notify` always refuses one message, as a service may one that is too long. It would take any other.
No later alert is ever told.

Right: later messages go past the one that is refused.
"""

from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    disk, refused, told = mesh.small_disk("archive-0", 32 << 20), mesh.root / "refused", mesh.root / "told"
    mesh.usual(archives=4)
    teller, target = mesh.archives[0], mesh.root / "target.sh"
    target.write_text(f"""
        message=$(cat)
        [ -e {refused} ] || echo "$message" > {refused}
        [ "$message" = "$(cat {refused})" ] && exit {int(FAULT)}
        echo "$message" >> {told}
    """)
    teller.restart("--notify", f"command:sh {target}", "--notify-after", "1s")
    (disk / "filler").write_bytes(bytes(20 << 20))
    until(refused.exists, "the full disk is not told")
    mesh.archives[3].stop()
    until(lambda: "holders_dark" in alerts(teller), "the dark archive raises no alert")
    verdict(within(60, told.exists), f"a minute later, the dark archive has not been told; alerts: {alerts(teller)}")
