"""A running laptop's `status --check` says "Nothing is wrong" while the archives turn a gateway away with
`other_version`.

The handbook's daily check is on "any archive or running laptop". Needs the earlier release 294150e.
"""

# Play: 35 s, race

from _ops import *

ada, A = mesh(3, program=old("294150e"))
[gauge] = enrol(ada, "gateway", [Node("gauge", program=old("294150e"))])
ada("sync")
for node in A + [ada] + ([] if FAULT else [gauge]):
    node.stop().program = BIN
[node.start() for node in A + [ada, gauge]]
gauge.put("level.csv", b"1.42\n")
gauge("sync", "--timeout", "5s", ok=False)
assert not FAULT or within(20, lambda: any("other_version" in a.alerts() for a in A))
ada("sync")
has_it = lambda node: any("other_version" in code for code in node.alerts())
agrees = within(25, lambda: has_it(ada) == any(map(has_it, A)))
verdict(
    not agrees,
    f"the archives show {[a.alerts() for a in A]}; the laptop shows {ada.alerts()}, and its check exits {ada('status', '--check', ok=False).rc}",
)
