"""A logger's card drops out, and leaves its mount point empty. Nothing more can be saved, but the gateway raises no
alert, and `sync` says nothing. That breaks P64 and P98.

Right: `watch_gone`, as for a card that drops out while the gateway runs (--control).
"""

# Play: 25 s, race, never_seen_mounted

from _known import *


def mount(*words):
    sp.run(["mount", *words], check=True)
    MOUNTS.append(words[-1])


def story(how, is_seen):
    mesh = Mesh()
    (mesh.root / "card").mkdir()
    mount(*how(mesh), mesh.logger)
    (mesh.logger / "level.csv").write_bytes(rows(1, 10))
    if is_seen:
        mesh.gauge.watch(mesh.logger)
        mesh.gauge.settle()
    sp.run(["umount", "-l", mesh.logger], check=True)
    is_seen or mesh.gauge.watch(mesh.logger)
    is_told = within(20, lambda: "watch_gone" in mesh.gauge.alerts())
    return not is_told, f"alerts {mesh.gauge.alerts()}; sync says {mesh.gauge.may('sync').err!r}"


card = lambda mesh: ["-t", "tmpfs", "-o", "size=1m", "card"]


def bind_mount():
    return story((lambda mesh: ["--bind", mesh.root / "card"]) if FAULT else card, True)


def never_seen_mounted():
    return story(card, not FAULT)


play(bind_mount, never_seen_mounted)
