"""While one scraped archive is catching up, the shipped rules for Prometheus say nothing of a station that stops sending.

Two archives are scraped, as alerts.yml advises. One gets a new disk, and takes long to fetch the history. It cannot judge the
stations meanwhile, yet it exports `blindmesh_station_overdue 0` for each. The rule takes the `min` of the archives, and the rule for
other alerts leaves out `no_data`. So the other archive's `no_data` reaches nobody. That breaks P103 and Q277.

Right: a rule fires for the station, as it does if the archive keeps its disk (--control).
It needs `promtool`, which judges the rules on what the archives export. Run it from the repository's root.
"""

# Play: 40 s, steady

import json
import os
import shutil
import subprocess
import sys
import urllib.request

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, alerts, free_address, wipe  # noqa: E402
from ..outcome import FAULT, setup, until, verdict, within  # noqa: E402

RULES = os.path.abspath("packaging/prometheus/alerts.yml")
setup(shutil.which("promtool") and os.path.exists(RULES), "promtool or the rules are missing")


def scrape(archive, address):
    """Each series, as it would stand for an hour."""
    for line in urllib.request.urlopen(f"http://{address}/metrics").read().decode().splitlines():
        if not line.startswith("#") and not line.endswith("Inf"):
            series, value = line.rsplit(" ", 1)
            name, _, labels = series.rstrip("}").partition("{")
            yield {"series": f'{name}{{instance="{archive.name}",{labels}}}', "values": f"{value}+0x60"}


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    gauge.put("picture.jpg", os.urandom(8_000_000), "--wait")
    scraped = {archive: free_address() for archive in mesh.archives[:2]}
    sound, emptied = scraped
    for archive, address in scraped.items():
        archive.restart("--http", address)
    mesh.settle()
    if FAULT:
        emptied.stop()
        wipe(emptied)
        emptied.start("--http", scraped[emptied], "--rate-limit", "20kB")
        until(lambda: emptied.status()["holders"]["live"] == 4, "it does not meet the others")
    for archive in scraped:
        archive.call("expect", "gauge", "--within", "5s")
    until(lambda: "no_data" in alerts(sound), "the station is not overdue")
    within(20, lambda: "no_data" in alerts(emptied))
    setup(FAULT == (emptied.status()["state"] != "ready"), "it has caught up already")

    series = [it for archive, address in scraped.items() for it in scrape(archive, address)]
    query = 'count(count(ALERTS{alertstate="firing",station="gauge"} or ALERTS{alertstate="firing",code="no_data"}))'
    checks = [{"expr": query, "eval_time": "30m", "exp_samples": [{"labels": "{}", "value": 1}]}]
    test = mesh.root / "test.yml"
    test.write_text(json.dumps({"rule_files": [RULES], "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": checks}]}))
    judged = subprocess.run(["promtool", "test", "rules", test], capture_output=True, text=True)
    setup(judged.returncode == 0 or "got: nil" in judged.stderr + judged.stdout, f"promtool says {judged.stderr}{judged.stdout}")
    shown = [it["series"] + " " + it["values"].split("+")[0] for it in series if it["series"].startswith(("blindmesh_alert", "blindmesh_station_overdue"))]
    verdict(judged.returncode == 0, f"no rule fires for the station. The series are {shown}")
