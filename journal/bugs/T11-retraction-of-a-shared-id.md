# T11: retracting a thief's file hid another station's

**How it showed.** A stolen gateway listed another station's ciphertext under a name of its own. Retracting that name rolled the honest file
back, with no warning.

**Cause.** A retraction named a bare id, which hides the object whoever lists it.

**Fix.** `retract` names the bare id only if no other machine is known to list it, and its header opens as that producer's. Otherwise it
names an id that is derived from the producer and the object, and hides only that listing. It refuses a bare id that several machines list.
`--undo` finds either.

**Test.** `retracting_a_thiefs_copy_of_an_id_leaves_the_honest_object`. Without the fix, the shared id was retracted.

**Cost.** `retract` reads the start of the object. Offline it names the derived id, which earlier versions do not heed, and which a plan lists
without a name. FORMAT.md and the Python reader have the rule.

**Attacked.** The thief published the ciphertext, and its file was retracted, before the honest gateway had sent it. The honest name read as its
latest version.
