# reed7: Python's `rows` takes a local time for UTC

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. On a laptop east of Greenwich, `blindmesh.rows(pattern, since=datetime.now() - timedelta(hours=1))` gives an empty table, with no warning, for rows of this minute that are stamped in UTC. The MQTT recipe writes such rows on a gateway that keeps UTC. `glob(since=...)` with the same value finds the file. `docs/PYTHON.md` says that a `datetime` with no zone is a local time, though that sentence may have been meant only for the file system. It breaks that page and P56. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed7_python_rows_takes_a_local_time_for_utc.py`.

**Cause.** `rows` (`python/blindmesh/readings.py:42`) passes the value on as bare text, and the program does not know that it is the laptop's local time. `_moment` in `filesystem.py` converts it. This comes from reading the code, and was not proved by a patch.

**A fix to try.** Convert a `datetime` as `_moment` does, or refuse one with no zone. If the difference is meant, say so on the page.
