"""`watch-ignore = ["*, copy*"]` or `["* "]` now ignores every file, with no alert, and `sync` exits 0.

On 3246982c these matched just what they say. With --control the pattern is `* copy*`.
"""

# Play: 20 s, race

from _client import QUICK, log, names
from _mesh import FAULT, ROOT, bm, mesh, start, status, stop, verdict

mesh()
lost = {}
for number, pattern in enumerate(["*, copy*", "*,*", "* ", " *"] if FAULT else ["* copy*"]):
    (ROOT / "gauge/config.toml").write_text(f"watch-ignore = ['{pattern}']\n")
    log(f"level{number}.csv", f"2027-01-09 12:00,{number}\n")
    start("gauge", *QUICK)
    if bm("gauge", "sync", check=False).returncode == 0 and f"gauge/level{number}.csv" not in names()[0]:
        lost[pattern] = status("gauge")["alerts"]
    stop("gauge")
verdict(lost, f"sync exits 0 and the log is not saved, with these patterns and alerts: {lost}")
