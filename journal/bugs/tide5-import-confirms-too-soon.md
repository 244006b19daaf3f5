# tide5: `import` succeeded before its objects were announced

**How it showed.** A model that tested confirming imported a file with three of nine archives in reach. It exited with 0, and a certain read from the other six gave the older version.

**Cause.** An import waited only for receipts. For the same reason, a gateway that only couriers reach never counted anything as confirmed, so its `watch-delete` deleted nothing.

**Fix.** An import asks for the three signatures that `put --wait` gets (`sync/courier/announcing.rs`), and exits with 3 without them. They go back in the next letter, and the gateway checks them itself.
A gateway's letter names the runs that it is still owed, so one failed trip is made good by the next.

A roll call by the importer would have needed no new message. But a gateway can import too and cannot call the roll, and the producer would have had to trust its courier.

**Cost.** One message, two fields of the letter, and the file `files/carried-announced`. Archives of an earlier release do not answer, so an import through only those exits with 3 after its timeout.

**What stays.** Nobody asks for the bases of a carried delta, since only its producer knows them.

**Tests.** Its script, and `settled/carried1_*.py`.
