"""A stolen admin's laptop is removed, and that is announced. The thief then removes an honest gateway, and gives that
to an archive which was off and has not heard. Every member takes it, and only the phrase undoes it. It breaks B9.

Right: the gateway stays in, as it does if no archive has missed the removal (--control).
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh(5)
tom, late, others = mesh.analyst("tom", "--admin"), mesh.A[0], mesh.A[1:]
FAULT and late.stop()
removal = mesh.ada.j("remove", "tom", "--trust-nothing", "--yes", "--sync-timeout", "60s")[0]
assert removal["announced"], "the removal is not announced"
mesh.settle()

tom("remove", "gauge", "--trust-nothing", "--yes", "--sync-timeout", "0s")
for archive in others:
    archive.stop()
late.restart()
within(30, lambda: tom.may("sync", "--timeout", "5s") and "gauge" in late.removed())
for archive in others:
    archive.start()
until(lambda: "tom" in late.removed(), "the late archive does not hear")
mesh.settle()
verdict("gauge" in mesh.ada.removed(), f"the honest admin takes these to be out: {mesh.ada.removed()}")
