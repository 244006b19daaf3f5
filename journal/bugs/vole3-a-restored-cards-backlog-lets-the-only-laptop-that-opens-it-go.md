# vole3: a restored card's backlog lets the only laptop that opens it go

**Who found it.** The model tester `vole`, on unchanged programs.

**How it showed.** The class is LOSS, though the recovery phrase should open the data. A gateway's card is imaged after a courier has brought a removal without its generation. The gateway then syncs and sends a reading. The image is put back, and a photograph is saved with no link, so it is sealed to the old laptop alone. `remove --not-stolen` retires that laptop. The photograph arrives, and no laptop opens it. It breaks P92, P94 and Q80. It showed in 3 plays of 3, and the control passed. `2e17df333` has it too (1 of 1). Builds from before the merge `c7acfb894` refused the retirement if the archives had restarted (2 of 2), but only because the sightings were forgotten. With no restart, such a build had it too (1 of 1).

**Cause.** Both proofs in `admin/last_keys.rs` assume that a gateway which has once had the generation keeps it. `may_be_of_two_disks` sees only a backlog that has been reported, and the restored card has not called.

**A fix to try.** The office cannot tell this history from a quiet gateway. State the limit beside latch2's, or have the old laptop hand its key to its successor.
