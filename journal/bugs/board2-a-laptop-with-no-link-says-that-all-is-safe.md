# board2: a laptop with no link says that all is safe

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** A laptop that reaches no archive says "Every object has at least three live copies". `/metrics` gives `blindmesh_ready 1` and none below three.

**What it takes.** Serve the page from a laptop, and kill every archive. It showed in two meshes.

**What it breaks.** B12, P98.

**Cause, from reading that commit.** `verdict()` never asks whether the node is offline.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
