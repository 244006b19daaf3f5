# H52: after a removal, a gateway took no receipts by courier

**How it showed.** A laptop was removed. A gateway with no link then refused every receipt in the admin's files, as resting on changes that it lacked, and its outbox never drained.

**Cause.** The fix of L08. A laptop that is not connected leaves its latest generations out of its letter. The receipts were signed under one of those.

**Fix.** A letter has every record that its file's receipts name. An archive has that one already, and hands it out itself.

**Test.** `receipts_that_were_signed_after_a_removal_count_though_the_laptop_exports_with_no_link` gets an import with a problem without the fix.

**Cost.** An export reads its proofs twice.
