"""With shares, a full archive never mends its own rotten copy, and an object with two copies in reach is not repaired
while its third holder, which declared --sleeps, is gone. That breaks P19 and P20.

Right: both are repaired without help.
"""

# Play: 95 s, race, below_three_beside_a_sleeper

from _known import *


def full_archives_own_damage():
    mesh = Mesh(4, request=lambda n: ["--room", "20MB" if FAULT else "200MB"] * (n == 0))
    small = mesh.A[0]
    mesh.gauge.start()
    for n in range(24):
        mesh.gauge.put(f"{n}.jpg", os.urandom(1_000_000), "--wait")
    time.sleep(5)
    flip(next(small.dir.glob("data/large/*")))
    assert small.may("verify").rc == 3
    held = small.count("held")
    is_mended = within(45, lambda: time.sleep(2) or small.may("verify").rc == 0 and "damaged" not in small.alerts())
    return (
        not is_mended,
        f"it held {held} of 24, and now {small.count('held')}; verify exits {small.may('verify').rc}; alerts {small.alerts()}",
    )


def below_three_beside_a_sleeper():
    mesh = Mesh(6, request=lambda n: ["--room", "1GB"] + ["--sleeps"] * FAULT)
    mesh.ada("copies", 3, "--yes")
    mesh.settle()
    mesh.gauge.put("level.txt", b"1", "--wait")
    time.sleep(8)
    holders = lambda: [it for it in mesh.A if it.p and it.count("held")]
    assert len(holders()) < 6
    for archive in holders()[2:]:
        archive.stop(9)
    within(75, lambda: len(holders()) >= 3)
    return (
        len(holders()) < 3,
        f"{len(holders())} copies on {sum(bool(it.p) for it in mesh.A)} live archives; alerts {holders()[0].alerts()}",
    )


play(full_archives_own_damage, below_three_beside_a_sleeper)
