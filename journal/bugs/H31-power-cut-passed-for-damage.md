# H31: a power cut passed for damage to the index

**How it showed.** After a cut soon after an index was made, or just after an erasure, `verify` failed on a sound disk.

**Cause.** SQLite may lose its last transactions. That left a table without its first row, or a row that named a record which had
been erased.

**Fix.** A table with no row at all counts as no index. A row that leads to an intact erased record is forgotten, and is no
damage. Neither needs a further fsync.

**Test.** `an_index_whose_first_row_a_power_cut_took_is_not_damage` and
`an_erasure_that_a_power_cut_kept_from_the_index_is_not_damage` each counted damage.

**Cost.** None.

**Still open.** A cut that tears the overwriting of one record counts once as damage, as a script in `testing/known` shows. The bytes on the disk are then those that rot could leave, and the record is being erased in any case.
To tell the two apart, each erasure would first have to be noted durably. That has not been tried.

**Attacked.** A wiped archive had its power cut six times in a row, each just after it had signed for an object. `verify` passed each time.

**Ended.** A commit now notes the places that it is about to overwrite, in `files/erasing`, and a start overwrites again any of them that fails its check. That costs one small durable file for each
commit that erases. The old script made its torn folder from the bytes before and after, which have no such note, so `an_erasure_that_a_power_cut_tears_is_not_damage` halts a disk in the act instead.
