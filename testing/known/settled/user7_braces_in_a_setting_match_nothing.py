"""A pattern with braces in config.toml is accepted and matches nothing, so ignored files are published and videos use
the radio.

`*.{mp4,avi}` works in `ls` and `get -r`, and `set` refuses it. In `hold-back`, `watch-ignore` and their like, the node
starts with no word, and takes the braces for letters. What is saved can never be erased. That breaks the promise of
`hold-back`. Right: the pattern matches, or the node refuses it. The control lists each ending by itself.
"""

# Play: 10 s, race

from _user import *

mesh()
videos, private = (["*.{mp4,avi}"], ["*.{ini,key}"]) if FAULT else (["*.mp4", "*.avi"], ["*.ini", "*.key"])
(ROOT / "gauge/config.toml").write_text(f"hold-back = {json.dumps(videos)}\nwatch-ignore = {json.dumps(private)}\n")
(LOGGER / "flood.mp4").write_bytes(os.urandom(2_000_000))
(LOGGER / "modem.ini").write_text("pin=1234\n")
(LOGGER / "level.csv").write_text(csv(0, 3))
start("gauge", *WATCH)
if FAULT and RUNNING["gauge"].poll() is not None and "{" in (ROOT / "gauge.log").read_text():
    verdict(False, "the node refuses the pattern")
bm("gauge", "sync", "--allow-held-back")
listed = names("gauge/")
verdict(
    listed != ["gauge/level.csv"],
    f"the archives have {listed}, for {sent()} bytes of radio; the alerts are {list(alerts('gauge'))}",
)
