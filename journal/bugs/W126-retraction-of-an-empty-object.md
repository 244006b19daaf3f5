# W126: earlier builds ignored the retraction of an empty object

**How it showed.** A tester of the operator's tools retracted an empty version on a new laptop. One of `313f794` went on reading it, with no warning.

**Cause.** Since [T11](T11-retraction-of-a-shared-id.md), `retract` names an object's own id only if its first byte opens as its lister's. An empty one has none, so it got the derived id, which earlier builds do not know.

**Fix.** `retract` opens the object's header, which every object has, and which is what tells whose it is.

**Test.** `an_empty_object_is_retracted_by_its_own_id_which_earlier_builds_heed` found the derived id without the fix.

**Cost.** None.

**Attacked.** Versions of 0 bytes, 1 byte and 3 MB were retracted, and a laptop of `313f794` heeded each. It heeded an `--undo` too. With no archive in reach `retract` refused.
