# tide8: a laptop never sent its own file again

**How it showed.** A model that tested confirming rotted every archive's copy of a laptop's file. That laptop still read it, no other could, and its `sync` exited with 0.

**Cause.** Only a gateway that follows no archive offered its copies in a visit.

**Fix.** Any publisher offers them once a welcome has called some of its objects gone. A laptop's `sync` makes such a visit, and waits for the mending, if every archive is live and none claims something that it has.
It does not offer them always, or it would be asked for all that only dark archives hold.

**Cost.** That `sync` takes some seconds longer. With an archive dark, the offer waits for the laptop's next session.

**Test.** Its script.

**Since then.** [The one question](../asking-what-is-lost.md) has replaced this fix. The script stays.
