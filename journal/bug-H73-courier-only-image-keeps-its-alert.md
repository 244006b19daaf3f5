# H73: a gateway that only exports could not end its loss's alert after an image was put back

**How it showed.** A tester who attacked the fix of [A15](bug-A15-loss-taken-back.md) found it, and it was so before that fix too. `gateway_saved_lost` stood on the archives until the gateway first visited one.

**Cause.** Not traced. An archive puts aside a carried report that seems older than the one it has, and an image's may.

**Still open.** All of it: no fix has been tried.
