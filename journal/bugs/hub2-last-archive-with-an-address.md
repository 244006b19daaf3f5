# hub2: `remove` took the only archive that could be dialled

A model that tested meshes with one listening archive found it. It has the cause, the fix and the test of [oper6](oper6-last-archive-with-an-address.md).
