"""A restored card exports to a removed laptop, with every archive in reach, if something is saved just as `export`
begins.

The gateway has seen an announced removal, and its card is put back from an image with an empty outbox. `put` and
`export` start together, as from cron. The check is skipped since nothing is pending yet, and the file then takes
the new object.

That breaks B7, P25 and P65. Right: the file has no data that the check has not let out. With --control `put` ends
first.
"""

# Play: 45 s, race

from _core import *

ada, (gauge,), archives = mesh(3)
(ben,) = enrol(ada, "analyst", ["ben"], "--admin")
settle(ada, archives)
stick = ROOT / "stick"
knows = lambda: any(it["name"] == "ben" and it["removed"] for it in gauge.j("members"))


def rest():
    assert within(20, lambda: gauge.status()["state"] == "stopped")
    time.sleep(0.3)


gauge.put("before", b"1", "--wait"), ben("get", "gauge/before"), rest()
card, backups = gauge.image(), []
for it in archives:
    it.stop(), backups.append(it.image()), it.start()
settle(ada, archives)
assert ada.j("remove", "ben", "--yes", "--not-stolen")[0]["announced"]
assert within(20, lambda: gauge("sync") and knows())
for tries in range(1, 13 if FAULT else 2):
    rest(), gauge.restore(card)
    put = threading.Thread(target=lambda: gauge.put("after", b"secret"))
    put.start()
    time.sleep(random.random() / 100) if FAULT else put.join()
    objects = gauge.j("export", f"{stick}{tries}")[0]["objects"]
    put.join()
    if objects and not knows():
        break
# Only to have the stock program open the file: archives as they were before the removal. They hold no key.
for it in archives:
    it.stop()
for it, backup in zip(archives, backups):
    it.restore(backup), it.start()
ben("import", f"{stick}{tries}", ok=False)
opens = within(15, lambda: ben("get", "--stale", "gauge/after", ok=False).out == b"secret")
verdict(opens, f"after {tries} tries, the removed laptop opens the file: {opens}")
