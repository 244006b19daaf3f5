# K45: an archive with a cold store passed 256 MiB

**Who found it.** Two recorded runs of 420 gateways, at `090a275`.

**How it showed.** It had 257 MiB where the others had 111. A later attempt did not reach the bound. With all its data in MinIO, one archive refilled 2, 6, 15 and 7 emptied ones, the last beside uploads and reads. It peaked at 194, 206, 213 and 219 MiB, and the others at 64 at most. With no cold store it had 55. That is one run each, of a release build.

**Cause.** Serving from the bucket costs about 150 MiB, whatever the number who ask. That was not traced. A storm's uploads have [a budget of their own](bug-A12-floods.md), and the two together can well pass the bound.

**Not fixed.** The reads from the bucket should come out of the same budget.

**Test.** It has none, since it could not be shown.
