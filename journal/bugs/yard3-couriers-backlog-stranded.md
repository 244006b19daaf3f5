# yard3: retiring a courier's gateway stranded its backlog

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** After `export --up-to` and `import`, `remove --not-stolen` retired a gateway that still had the only copies of some files.

**Cause.** The check went only by reports over a link. A letter signs for the positions that wait, and those were not kept.

**Fix.** The machine that imports keeps each gateway's last such positions. The check counts those of the last letter and the last visit that are not listed.

**Cost.** One small file. Another admin's laptop does not get those positions, and only says [that it cannot tell](tide12-retired-beside-unsent-files.md).

**Test.** `yard3` in `testing/known/settled`, which demands a refusal.
