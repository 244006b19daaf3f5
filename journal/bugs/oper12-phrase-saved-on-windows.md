# oper12: a phrase or a ticket that Windows had saved was called wrong

A model that tested the operator's tools found it. It has the cause, the fix and the test of [user12](user12-passphrase-with-a-bom.md).
