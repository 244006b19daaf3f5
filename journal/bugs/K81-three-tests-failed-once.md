# K81: three tests each failed once, with no cause shown

**Who found it.** A model that read the project's own records of its tests.

| The test | What is known |
|---|---|
| A `sync` beside a liar (K58) | It was [stress7](stress7-one-broken-link.md), which is fixed. |
| Clones are never spliced | See [clone1](clone1-rival-listed-aside.md). |
| An old card replays no order | **No cause is shown.** [A race that fits](../orders-and-old-disks.md) was closed. It has since passed 200 more runs, four at a time under a load of about 50. |
