# sedge12: A heading that gives one zone in two ways loses it

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. The headings `Time (UTC+1/CET)`, `Time (UTC/GMT)`, `UTC/Time`, `Time (CDT GMT-05:00)` and `Time (GMT-3 ADT)` give times with no zone and no warning. With `--zone`, they are then out by the whole offset. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `Zone::in_heading` in `crates/rows/src/zone.rs` takes any slash after a zone, and any unknown word such as `CDT`, for a second zone, and then gives none.

**Fix.** What follows a slash is a second zone only if it is neither the same zone nor a word for the time. An offset that is written out counts before one unknown name.

**Cost.** A heading with two different zones that are no known pair still gives none, and nothing says so.

**Tests.** `testing/known/settled/sedge12_heading_that_names_its_zone_twice_loses_it.py` shows it, and `the_zone_in_the_times_own_heading_stands` in `crates/rows/tests/plain.rs`.
