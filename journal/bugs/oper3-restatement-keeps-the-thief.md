# oper3: `recover restate --without STATION` kept the stolen replacement

A model that tested the operator's tools found it. It has the cause, the fix and the test of [user22](user22-remove-of-a-replaced-station.md).
