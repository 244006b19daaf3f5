# W109: `import` kept a loss to itself, if its file had no object

**How it showed.** A tester of couriers let a gateway's only unsent object rot. A laptop that was not running imported the file, and exited 0. Other laptops then gave the older version with no warning, until that one next synced.

**Cause.** An import went online only for an object.

**Fix.** It does so too for a gateway's report of a loss, and waits until an archive has welcomed a visit that was sent behind the report. If none does in time, it fails with `undelivered`. The report stays, for the next `sync`.

**Test.** `an_import_tells_the_archives_of_a_loss_though_its_file_has_no_object` timed out without the fix.

**Cost.** One more visit for each such file. With no link, its import waits for the timeout and fails, as that of a file with objects does.

**Attacked.** The script found all well. So did imports on a running laptop, another gateway, and a running and a stopped archive: another laptop's read exited 3 after each.
With no link, an import also fails with `undelivered` for a loss that was written off, and that the archives have heard of. Another tester repeated that: it takes what the file has, and exits 3 after its timeout.
That stays, since a machine with no link cannot tell whether an archive that heard is still there. The message said that no archive had heard, and now says that they may not know.
