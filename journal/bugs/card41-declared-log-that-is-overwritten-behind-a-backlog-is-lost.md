# card41: declared log that is overwritten behind a backlog is lost

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Whole files of a declared log are skipped in silence, each after five scans.

**What it takes.** A binary file of 300 kB is overwritten in place while a backlog is packed.

**What it breaks.** Q159, Q151, P98.

**Cause.** Only two states of one name could wait for the packer, even if it was a declared log.

**Fix.** A piece knows whether it is of a log, and those are not counted. If the spool has no room for one, that is an alert, and its loss makes `sync` fail.

**Cost.** A declared log that outruns the packer fills the spool, up to its bound.

**Test.** Its script in `testing/known/settled`, and `no_file_of_a_declared_log_is_skipped_while_the_packer_is_behind`.
