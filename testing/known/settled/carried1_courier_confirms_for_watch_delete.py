"""A gateway that only couriers reach deletes a finished file once a courier has brought back word that it is announced.

With --archive, an archive imports the file, and not a laptop.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
gauge, file, data = mesh.gauge, mesh.logger / "survey.bin", os.urandom(30_000)
courier, out, back = mesh.A[0] if "--archive" in sys.argv else mesh.ada, mesh.root / "out", mesh.root / "back"
gauge("sync")
Firewall([gauge], [])
file.write_bytes(data)
gauge.watch(mesh.logger, "--watch-delete", "--watch-finished-after", "1s")
until(lambda: gauge.count("unreplicated"), "the file is not saved")
gauge("export", "--offline", out)
courier("import", out)
courier("export", back)
assert file.exists()
gauge("import", back)
is_deleted = within(30, lambda: not file.exists())
read = mesh.ada.may("get", "gauge/survey.bin")
verdict(not is_deleted or read.out != data, f"deleted: {is_deleted}; get: {said(read)}")
