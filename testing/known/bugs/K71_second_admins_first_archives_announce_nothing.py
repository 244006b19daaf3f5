"""The founder admits a second admin, and is shut. That admin admits the mesh's first three archives, with no complaint
from `admit`. Nothing is announced, and nothing can be read, until the founder's laptop is back. That breaks "no machine
is in charge".

Right: the mesh works, or `admit` refuses.
"""

# Play: 45 s, steady

from _known import *


class Bare(Mesh):
    def __init__(self):
        self.root, self.program, self.nodes = TOP, BIN, []
        self.ada = self.node("ada")
        self.ada("init", "--name", "ada", "--json")


mesh = Bare()
(ben,) = mesh.enrol("analyst", ["ben"], "--admin")
admin = ben if FAULT else mesh.ada
try:
    archives = mesh.enrol("archive", ["a0", "a1", "a2"], by=admin)
except AssertionError as refusal:
    assert "admit" in str(refusal)
    verdict(False, f"admit refuses: {refusal}")
for archive in archives:
    archive.start()
admin.start()
put = lambda: admin.may("put", "--wait", "--name", "notes", "-", data=b"1")
works = within(30, lambda: put().rc == 0)
verdict(not works, f"put --wait: {said(put())}; get: {said(admin.may('get', admin.name + '/notes'))}")
