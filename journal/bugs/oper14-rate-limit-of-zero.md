# oper14: `rate-limit = 0` stopped a gateway with no alert

A model that tested the operator's tools found it. It has the cause, the fix and the test of [user23](user23-sync-interval-of-zero.md).
