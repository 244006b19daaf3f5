"""A gateway that only couriers reach, and whose card was once replaced, can never be closed, though its logger has stopped.

Each courier's file shows it the old card's last batch. It forgets that once its answer is replicated, so at every visit it takes
that for news, and saves one more empty part of each log. `close --offline` then always finds an unsent object.
Right: it closes, at the latest after one more visit.
"""

# Play: 40 s, steady

from ..mesh import Mesh, wipe
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, logger, stick = mesh.admin, mesh.folder(), mesh.root / "stick"
    flags = ["--proxy", "socks5://127.0.0.1:9", "--watch", logger]
    carry_out = lambda: (admin.call("sync"), admin.call("export", stick), gauge.call("import", stick))
    carry_home = lambda: (gauge.call("export", "--offline", stick), admin.call("import", stick))

    def log_a_day(day):
        with open(logger / "level.csv", "a") as log:
            log.writelines(f"2026-01-0{day} {hour:02}:00,1.{hour}\n" for hour in range(24))
        until(lambda: gauge.status()["objects"]["unreplicated"], "the gateway saves nothing")
        carry_home(), carry_out()

    gauge.start(*flags)
    log_a_day(1)
    gauge.stop()
    if FAULT:
        # A new card, with the old `identity` folder.
        wipe(gauge)
    gauge.start(*flags)
    carry_out()
    log_a_day(2), log_a_day(3)

    # The logger has stopped, and the last receipts have come.
    for visit in range(6):
        closed = gauge.call("close", "--offline", check=False)
        if closed.returncode == 0:
            break
        carry_home(), carry_out()
    verdict(closed.returncode == 0, f"at each of six visits, `close --offline` gives {said(closed)}")
