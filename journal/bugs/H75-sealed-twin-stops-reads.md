# H75: a sealed twin of a replicated batch stops reads of its station

**How it showed.** A tester who checked a record of clients' requests found it. After a removal, a gateway's backlog reached too few archives, and a laptop listed it without opening it. Those archives lost their disks. The gateway was put back from an image,
and sent the same objects in another batch. Other laptops read them. This one exited 3 for the station, and after a `write-off` called them lost.

**Cause.** `Checker::sealed` counted each sealed batch, even if all its objects were open through another.

**Fix.** It leaves out a batch each of whose objects is at the same position in one that is open, and not suspect.

**Test.** `a_batch_that_nothing_opens_stops_no_read_once_its_objects_have_come_in_another` exited 3 without the fix.

**Cost.** None.

**Attacked.** A tester read the change and reran the first script, which passed.
