# record3: with `copies 3`, `sync` said that too few archives were in reach, though seven of eight answered

**Who found it.** A model that recorded a mesh under faults, and checked the record.

**Cause.** It shares [that of stress2](stress2-storm-ends-the-wait.md): a wait that had only been slow was ended by a timer, and reported as a lack of archives.

**Fix.** The same. An archive says no only if no quorum answers, or if nothing moves and no queue explains that.
