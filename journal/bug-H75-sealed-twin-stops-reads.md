# H75: a sealed twin of a replicated batch stops reads of its station

**How it showed.** A tester who checked a record of clients' requests found it. After a removal, a gateway's backlog reached too few archives, and a laptop listed it without opening it. Those archives lost their disks. The gateway was put back from an image,
and sent the same objects in another batch. Other laptops read them. This one exited 3 for the station, and after a `write-off` called them lost.

**Cause.** By reading: `Checker::sealed` counts each sealed batch, even if all its objects are open through another.

**Still open.** No fix has been tried.
