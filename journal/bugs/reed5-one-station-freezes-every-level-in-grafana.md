# reed5: one station freezes every level in the recipe for Grafana

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. One station's last line is garbled, as by a power cut. The script from `docs/RECIPES.md` then fails at each run, and leaves the old `river.prom`. Another station rose from 0.42 m to 2.31 m, and the file went on saying 0.42. Its samples have no times, so a collector takes them for present levels. The script does fail with a message, but nothing in the metrics shows that. By the code, any other cause of exit 3 at one station does the same. It breaks P35 for this documented use. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed5_one_station_freezes_every_level_in_grafana.py`.

**Cause.** `rows` writes what it has and exits 3, and the recipe begins with `set -e`. This comes from reading the code, and was not proved by a patch.

**A fix to try.** Have the recipe go on after exit 3, and write a metric that says whether the table was whole. Also give each reading's time as a metric, and delete the file after any other failure.
