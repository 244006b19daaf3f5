# L20: an archive's data lost its seals under a gateway's identity

**How it showed.** An archive's disk was mounted as a gateway's `data`, and `verify` was run. The archive's reader seals were overwritten.

**Cause.** A producer erases the seals that it finds, and refused only data that another producer had marked.

**Fix.** A producer also refuses unmarked data that has a key log and no `outbox`. Every release's producers make their outbox before they store
a capsule, and no archive makes one. So this needs no new mark, and covers the folders of older builds.

**Test.** `an_archives_data_is_left_alone_under_a_producers_identity` found the seals changed.

**Cost.** A first-release gateway whose `outbox` folder was deleted before its upgrade is refused too, until its `data` is moved away.

**Attacked.** If `keys` could not be read at that one start, its empty stand-in passed for a producer's. The data was claimed, and the next start erased the seals.
Such a start now fails. `a_producer_does_not_claim_an_archives_data_while_its_keys_are_out_of_reach` got no refusal without that.
