# sedge12: A heading that gives one zone in two ways loses it

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. The headings `Time (UTC+1/CET)`, `Time (UTC/GMT)`, `UTC/Time`, `Time (CDT GMT-05:00)` and `Time (GMT-3 ADT)` give times with no zone and no warning. With `--zone`, they are then out by the whole offset. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `Zone::in_heading` in `crates/rows/src/zone.rs` takes any slash after a zone, and any unknown word such as `CDT`, for a second zone, and then gives none.

**A fix to try.** Count a partner only if it is another zone with another offset, let a written offset count before a name, and warn when a heading's zone is dropped.
