"""`admit` says "Admitted 2 gateways: ford, weir" for two requests with one key, admits one, and ford's readings are
read as weir's.

Cards that are written from an image on which `request` was once run all have its key, and `request --name $(hostname)`
keeps that key with no word. `admit` has both requests before it, and lets the last name win. There is no station
`ford`, so none is ever overdue. `get weir/level.csv` gives ford's reading with exit 0 and no warning. That breaks P84
and P33. Right: `admit` refuses two names for one key, or each card gets a key of its own. In the control the image has
no key.
"""

# Play: 5 s, steady

from _user import *

mesh()
(ROOT / "image").mkdir()
if FAULT:
    bm("image", "request", "--role", "gateway", "--name", "raspberrypi")
cards = ["ford", "weir"]
for card in cards:
    shutil.copytree(ROOT / "image", ROOT / card)
(ROOT / "gateways").write_bytes(
    b"".join(bm(it, "request", "--role", "gateway", "--name", it, check=not FAULT).stdout for it in cards)
)
admitted = bm("ada", "admit", "--role", "gateway", "--out", ROOT / "ticket", ROOT / "gateways", check=not FAULT)
if admitted.returncode:
    verdict(False, "the requests are refused")
for card in cards:
    bm(card, "join", ROOT / "ticket")
put("ford", "level.csv", b"ford,1.42\n", "--wait")
own, other = (bm("ada", "get", f"{it}/level.csv", check=False) for it in cards)
verdict(
    own.returncode or not other.returncode,
    f"{admitted.stdout.splitlines()[0]}; get ford/level.csv exits {own.returncode}; get weir/level.csv exits {other.returncode} with {other.stdout}",
)
