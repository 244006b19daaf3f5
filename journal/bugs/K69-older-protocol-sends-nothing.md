# K69: a gateway with an older protocol sends nothing

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** A gateway of `313f794` kept its file, beside three upgraded archives.

**Cause.** Archives [serve one protocol](../one-protocol.md), since a gateway with older rules could seal data to a removed laptop.

**Not fixed.** They could take its bodies, and hold back only its keys.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
