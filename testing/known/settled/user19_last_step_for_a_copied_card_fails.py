"""Step 3 for a copied card fails, and blames the archives, if the copy that was deleted is the one that had raised
`cloned`.

The handbook says "on one copy" and "on the other copy", and only one of them has the alert. On the other, `write-off`
exits 1 with "every archive must answer: bring back those that do not, or remove them", while the node runs and all
archives answer. That breaks P114. Right: it exits 0. In the control, the copy that has the alert is kept.
"""

# Play: 10 s, race

from _user import *

mesh()
knows, other = copy_card()
gone, kept = (knows, other) if FAULT else (other, knows)
bm(gone, "sync")
stop(gone)
shutil.rmtree(ROOT / gone)
bm(kept, "sync")
run = bm(kept, "write-off", check=False)
verdict(
    run.returncode,
    f"write-off exits {run.returncode}, with {status('a1')['holders']['live']} of 3 archives live: {run.stderr[:110]}",
)
