# W98: a version that only one slow archive has is missed with no warning

**How it showed.** A tester who checked a record of clients' requests found it. A new version had reached one of three archives, and a laptop had read it. That archive stalled, and another laptop's `get` gave the old version in silence.
The version was not replicated. But P31 speaks of what "has reached the archives", and a dark archive would have drawn a warning.

**Cause.** A roll call does without the last archive once all the others have answered, and `Roll::doubt` counts those that are dark, but not those that are late.

**Still open.** No fix has been tried. The plain one is to give the mild warning for a late archive too, at the price of that line whenever one archive is by far the slowest.
