"""An analyst sends messages. Whatever else has happened, a silence and its end are each told once, and name no file."""

from ..story import Failure, only_if, wait_until
from .acts import LOG_NAMES, PUT_NAMES, put_one
from .feature import Feature, step


class Messages(Feature):
    draws = [
        "run --notify --notify-after",
        "test-notify",
        "stations",
        "expect --within --nothing-until --as-usual",
    ]

    @step(1.5)
    def a_station_falls_silent(self, dice):
        mesh, analyst, gateway = self.mesh, dice.choice(self.mesh.analysts), self.mesh.pick_gateway(dice)
        station, inbox = gateway.station.name, self.mesh.scratch("inbox")
        only_if(mesh.has_three_archives and analyst.is_running and not analyst.troubles)
        only_if(_view(analyst, station))
        with mesh.stopped(analyst):
            command = f'command:(echo "$BLINDMESH_ID"; cat) >> {inbox}'
            analyst.settings.update({"notify": command, "notify-after": "0s"})
        analyst.must("test-notify")

        analyst.must("expect", station, "--within", "1s")
        wait_until("nobody is told", lambda: not _told(inbox, "Alert", station) and f"{station} is not overdue")
        if dice.random() < 0.5:
            analyst.stop()
            analyst.start()
        analyst.must("expect", station, "--nothing-until", "90d")
        wait_until("nobody is told", lambda: not _told(inbox, "No longer so", station) and "the alert does not end")
        analyst.must("expect", station, "--as-usual")

        if _told(inbox, "Alert", station) != _told(inbox, "No longer so", station):
            raise Failure("told twice", inbox.read_text())
        if any(name in inbox.read_text() for name in PUT_NAMES + LOG_NAMES):
            raise Failure("a name in a message", inbox.read_text())

    @step(1.5)
    def new_data_is_noticed(self, dice):
        """Even from a card that was wiped, restored, cloned or replaced, or whose clock is wrong."""
        mesh, analyst, gateway = self.mesh, dice.choice(self.mesh.analysts), self.mesh.pick_gateway(dice)
        station = gateway.station.name
        only_if(mesh.can_replicate(gateway) and "stolen" not in gateway.troubles)
        only_if(analyst.is_running and not analyst.troubles and _view(analyst, station))
        # Then the monitor has looked, and knows of nothing for over three seconds.
        analyst.must("expect", station, "--within", "3s")
        wait_until("nobody is told", lambda: _view(analyst, station)["state"] != "overdue" and "it is not overdue")
        analyst.must("expect", station, "--as-usual")
        before_s = _view(analyst, station)["data_ago_s"] or float("inf")
        put_one(mesh, gateway, PUT_NAMES[0], mesh.contents(dice), "--wait")

        def unnoticed():
            view = _view(analyst, station)
            return (view["data_ago_s"] is None or view["data_ago_s"] >= before_s) and str(view)

        wait_until("data goes unnoticed", unnoticed)


def _view(analyst, station):
    return next((line for line in analyst.must("stations", quietly=True) if line["station"] == station), None)


def _told(inbox, what, station):
    lines = inbox.read_text().splitlines()
    return sum(line.startswith(f"{what}: stations have") and line.endswith(f"{station}.") for line in lines)
