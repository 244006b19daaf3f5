"""Machines restart with other settings, none of which may change an answer."""

from ..story import only_if
from .feature import Feature, step
from .kills import darken

OF_GATEWAYS = {
    "no-compress": [True, False],
    "disk-budget": ["100kB", "1GB"],
    "rate-limit": ["20MB", "1GB"],
    "monthly-budget": ["10GB"],
    "sync-interval": ["1s", "1h"],
    "watch-gather-for": ["0s", "1s", "1h"],
}
OF_ANALYSTS = {"keep": ["catalog", "all"], "rate-limit": ["50MB", "1GB"]}
OF_ARCHIVES = {
    "scrub-interval": ["1s"],
    "audit-interval": ["1s"],
    "retire-after": ["0s"],
    "uplink": ["1mbit", "1gbit"],
}


class Settings(Feature):
    draws = [" ".join(["run", *(f"--{key}" for key in {**OF_GATEWAYS, **OF_ANALYSTS, **OF_ARCHIVES})])]

    @step(2)
    def of_a_gateway(self, dice):
        gateway = self.mesh.pick_gateway(dice, without=["full card"])
        self._change(gateway, OF_GATEWAYS, dice)

    @step(1)
    def of_an_analyst(self, dice):
        self._change(dice.choice(self.mesh.analysts), OF_ANALYSTS, dice)

    @step(1)
    def of_an_archive(self, dice):
        only_if(self.mesh.has_all_archives)
        darken(self.mesh)
        self._change(dice.choice(self.mesh.archives[:2]), OF_ARCHIVES, dice)

    def _change(self, machine, choices, dice):
        changes = {key: dice.choice(choices[key]) for key in dice.sample(sorted(choices), 2)}
        with self.mesh.stopped(machine):
            self.mesh.tell(f"{machine.name} is set to {changes}", depth=2)
            machine.settings.update(changes)
            machine.write_settings()
