# lens17: one stations date stops the follower of all

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** The alarm exits, and so misses another station's flood.

**What it takes.** One ambiguous date at any station.

**What it breaks.** P35, Q14.

**Cause.** `table/src/session.rs:205` fails the whole table.

**Fix.** A file whose dates are ambiguous is left out, as a lack, and the rest are written. A follower gets its rows once the order is known.

**Cost.** Such a query now exits 3, and not 1.

**Tests.** `testing/known/settled/lens17_one_stations_date_stops_the_follower_of_all.py`, and crates/table/tests/shortcuts, the seeded property test.
