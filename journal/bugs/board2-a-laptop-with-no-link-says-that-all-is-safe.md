# board2: a laptop with no link says that all is safe

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** A laptop that reaches no archive says "Every object has at least three live copies". `/metrics` gives `blindmesh_ready 1` and none below three.

**What it takes.** Serve the page from a laptop, and kill every archive. It showed in two meshes.

**What it breaks.** B12, P98.

**Cause, from reading that commit.** `verdict()` never asks whether the node is offline.

**Fix.** A laptop with no archive in reach sets its counts of copies to zero, and the page read those as good news. One function now says why a node cannot tell, and the verdict and `blindmesh_ready` both ask it. With no archive in reach, the page and `/metrics` leave the counts of copies out, and `/healthz` fails at once.

**Test.** `a_laptop_that_reaches_no_archive_says_that_it_cannot_tell`, in Chromium.
