# oper1: a courier's visits stopped once an archive was retired

**Found by** a model that tested the operator's tools.

**How it showed.** `import` exited 3 at every visit, so the handbook's `import && export` never exported.

**Cause.** The laptop went on exporting receipts that the retired archive had signed. Only the gateway's next export could have replaced them.

**Fix.** An export leaves out receipts that lack three current signers, by the check that the gateway uses.

**Cost.** Those objects make the trip once more.

**Test.** `a_couriers_visit_succeeds_after_a_signer_of_its_receipts_is_retired`.
