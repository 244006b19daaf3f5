# W17: what `pin` had confirmed was gone after a power cut

**How it showed.** With no link, the files and their names were gone.

**Cause.** It waited for neither the store nor SQLite.

**Fix.** `pin` and `sync` wait until the catalog, the store and the locker are durable. A walk starts over if the store no longer has what it had passed.

**Test.** `a_power_cut_undoes_neither_a_pin_nor_an_unpin` could not read the file without the fix.

**Cost.** A few fsyncs in each `pin`, and in each `sync` of a laptop that has pins.

**Attacked.** A file arrived after the pin, and the power was cut after a `sync` and an `unpin` of another prefix. It could be read with no link.
