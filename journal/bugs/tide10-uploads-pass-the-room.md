# tide10: uploads at once took an archive past its room

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** Six uploads of 8 MB left 48 MB on an archive with a room of 10 MB.

**Cause.** The room was asked only as an upload began, and knew nothing of those under way. The spools of those that were then declined stayed.

**Fix.** A publisher's upload must fit beside the others that are arriving, so that it is turned away before it costs any radio. Every large object is measured again once it is whole, and its spool is discarded if it no longer fits. The script's archive now ends with 8.3 MB.

**Options.** Other archives' offers reserve nothing, since one made-up offer would then shut out every upload. What they are sending can still pass the room until it has arrived.

**Cost.** A nearly full archive turns an upload away for another that may never finish.

**Test.** Its script in `testing/known/settled`.
