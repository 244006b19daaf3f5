"""`watch-ignore = "*.key,*.bak"` in config.toml is accepted and matches nothing, so ignored files are published and
videos use the radio.

`orders` and `members` print lists in just that form, and `set` refuses it. Refusing it here too is a right answer. It
is kin of user7.
"""

# Play: 5 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge", *WATCH)])
ada("sync")
value = lambda *patterns: json.dumps(",".join(patterns) if FAULT else patterns)
(gauge.dir / "config.toml").write_text(
    f"watch-ignore = {value('*.key', '*.bak')}\nhold-back = {value('*.mp4', '*.avi')}\n"
)
(LOGGER / "modem.key").write_text("secret\n"), (LOGGER / "level.csv").write_bytes(rows(0, 3))
try:
    gauge.start()
except AssertionError as error:
    gauge.p = None
    verdict("config.toml" not in str(error), "the setting is refused")
gauge.put("clip.mp4", os.urandom(300_000))
assert within(30, lambda: gauge("sync", "--allow-held-back") and "gauge/level.csv" in ada.mirror().files)
sent = sorted(set(ada.mirror().files) - {"gauge/level.csv"})
verdict(sent, f"sent by radio, though ignored or held back: {sent}")
