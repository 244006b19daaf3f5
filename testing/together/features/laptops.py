"""An admin's laptop is stolen. What the thief does with it ends with its removal."""

from ..model import Known
from ..story import only_if
from .acts import deny_thefts
from .feature import Feature, step


class Laptops(Feature):
    draws = ["recover join --name --from --phrase-file"]
    draws += [
        "recover restate --without --keep-deeds --yes --phrase-file",
        "recover keys --phrase-file",
        "remove --keep-deeds",
        "retract --dismiss",
    ]

    @step(1.5)
    def steal_and_remove(self, dice):
        mesh, thief = self.mesh, self.mesh.analysts[1]
        only_if(mesh.has_all_archives and thief.troubles.keys() <= {"stopped"})
        mesh.tell(f"{thief.name} is stolen", depth=2)
        mesh.alerts |= {"unaccounted_members", "removed", "theft_unanswered"}
        hidden = [write for write in mesh.stations[0].all_writes() if write.id and write.must_show][-1:]
        for write in hidden:
            mesh.administer("retract", write.id, by=thief)
        thief.stop(kill=True)
        mesh.analysts.remove(thief)
        keep = ["--keep-deeds"] if dice.random() < 0.3 else []
        if dice.random() < 0.3:
            mesh.administer("recover", "restate", "--without", thief.name, *keep, "--yes", "--phrase-file", mesh.phrase)
        else:
            deny_thefts(mesh, *mesh.administer("remove", thief.name, *keep, "--yes"))
        for write in hidden:
            write.retracted, write.is_undecided = (Known.YES, False) if keep else (Known.NO, True)
        self._enrol_another(dice)
        for write in hidden:
            self.reads.every_way(dice.choice(mesh.analysts), write.name)
        if dice.random() < 0.5:
            mesh.administer("retract", "--dismiss", thief.name)
            for write in hidden:
                write.is_undecided = False

    def _enrol_another(self, dice):
        mesh = self.mesh
        laptop = mesh.new_machine(mesh.scratch("laptop").name)
        if dice.random() < 0.3:
            phrase = ["--phrase-file", mesh.phrase]
            laptop.must("recover", "join", "--name", laptop.name, "--from", mesh.archives[-1].folder, *phrase)
            laptop.must("recover", "keys", *phrase)
        else:
            mesh.admit("analyst", [laptop], "--admin")
        laptop.use_proxy_and_serve_s3()
        mesh.spread_roster(mesh.admin)
        mesh.analysts.append(laptop)
        laptop.start()
        mesh.sync(laptop)
        mesh.await_all_archives(laptop)
