# probe7: one bad read forgot a write-off for good

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** The card gave `EIO` for `files/unannounced` at one start. From then on `sync` exited with 3 until somebody ran `write-off` again.

**Cause.** A file that could not be read was taken for empty, and the next save replaced it.

**Fix.** It is set aside, and each later start takes the write-offs from it if it reads. All else that it had is unproved, and the archives are asked to sign for it again. `files/deltas` is set aside in the same way, and in the run that could not read it, no earlier write lets a file be deleted.

**Cost.** Each start reads the two files twice. The run that met the error tells of the loss again.

**Test.** Its settled script, and `nothing_is_confirmed_by_a_record_that_is_gone_until_the_archives_have_signed_again` in `crates/sync/src/publisher/tests/proofs.rs`.
