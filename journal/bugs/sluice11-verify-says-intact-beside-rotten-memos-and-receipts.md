# sluice11: `verify` says "Intact" beside rotten memos and receipts

**Who found it.** A model tester found it.

**How it showed.** The class is WRONG, and the trigger is one flipped bit. `verify` exits 0 beside rot in a gateway's `data/memos`, and in the receipts that a laptop keeps in `data/courier`. The laptop's next `export` then leaves those receipts out with no remark, so the gateway keeps its data for another trip. A sweep of every file found the same for `data/large-names`, `data/watch/folder` and a laptop's `row-times`. No wrong read followed from a rotten memo. That breaks P23, by which `verify` checks every byte that a node holds. It is like helm8, in other folders. It showed in 3 of 3 plays, and the control passes.
The script is `sluice11_verify_says_intact_beside_rotten_memos_and_receipts.py`.

**Cause.** `SmallFiles::check` in `crates/node/src/verify.rs` has a list of what it reads, and these folders are not on it. `CourierDir::read` in `crates/node/src/courier/dir.rs` gives `None` for a damaged proof, and `write_proofs` passes over that.

**A fix to try.** Check these files in `SmallFiles::check`, count and delete those that have rotted, and have `export` say that a file must be imported again for its receipts.
