# K89: `get -r` leaves a thief's data in a copy that it refuses

**Who found it.** A model that turned the known limits into scripts.

**Still open, and not tried.** The case `thiefs_data_stays` asks that no copy keep suspect data. P42 says that a refused copy is left untouched and named, and
`a_copy_that_goes_back_to_before_a_theft_is_named_and_so_is_each_that_stays_forged` holds it to that. One of the two must be chosen first.
To rename such a copy, `Source::trace` could look for its fingerprint among the name's suspect versions.
