# oper11: a list of patterns in one string matched nothing

A model that tested the operator's tools found it. It has the cause, the fix and the test of [user7](user7-braces-match-nothing.md).
