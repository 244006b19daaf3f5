"""A mesh is founded with its archives. The founder admits a second admin, and is shut before any archive has run. That admin
admits more archives, writes and reads without it, since no machine is in charge.

With --control the founder does all that itself.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh.founded_with_archives()
(ben,) = mesh.enrol("analyst", ["ben"], "--admin")
admin = ben if FAULT else mesh.ada
for archive in mesh.A + mesh.enrol("archive", ["b0", "b1"], by=admin):
    archive.start()
admin.start()
put = lambda: admin.may("put", "--wait", "--name", "notes", "-", data=b"1")
get = lambda: admin.may("get", admin.name + "/notes")
works = within(60, lambda: put().rc == 0 and get().out == b"1")
verdict(not works, f"put --wait: {said(put())}; get: {said(get())}")
