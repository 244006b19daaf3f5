# dark5: with two of six archives dark, one restart stops the drain

**Who found it.** A model that attacked [the one check after every start](../one-start-check.md), on real processes.

**How it showed.** Two of six archives were dark, and a third restarted. A gateway that had stopped cleanly sent nothing to the four that were up. The same happened with one of five dark and the rest restarted. At `3246982c` both made four copies.

**Cause.** Every start now needs a certain read, and there is none in those cases ([H76](H76-one-restart-beside-two-dark.md)).

**Not fixed.** Among five, an announced removal may be on the dark archive and on two whose disks were put back. Among six, it may be on the two dark ones, on one that was put back, and on a liar.
Each looks just like a restart, and the first is nearly [core6](core6-small-mesh-skips-the-read.md). Data that waits is sent later, and a page that a thief opens cannot be taken back, so the check stays.
Six could do without the margin for a liar, as five do. We decided against that: one liar could then hide an announced removal from a restored card, and a wait would have been traded for a leak. From seven archives up, a third may be dark even if all the others have restarted.

**Test.** Its script in `testing/known/bugs`.

**A second reader** tried to break this proof, and could not. A mark of a clean stop is in an image too, and nothing else on an archive tells a restart from a restore. The same goes for H76 and H77. It is now a stated limit, and its script in `testing/known/bugs` has gone.

**How far it reaches today.** Among six archives or fewer, a restart beside one or two unreachable ones can stop reads, and a machine that starts then sends nothing.
