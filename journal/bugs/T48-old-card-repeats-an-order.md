# T48: a card that is put back carries out an order again

**Who found it.** It was recorded with [the design of orders and old disks](../orders-and-old-disks.md#what-stays-open). A model that listed the recorded limits of `3246982c` found it still open.

**How it showed.** A gateway's card was put back, and with no link it imported a courier's file for the second time. It delivered that file's order again, and ran `on-receive` again.

**Cause.** That card is in exactly the state that it was in when the file was new.

**Not fixed.** By courier, any rule that refuses the second import refuses the first. Over a link, the gateway could ask a quorum, and not only three archives. That was not built.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
