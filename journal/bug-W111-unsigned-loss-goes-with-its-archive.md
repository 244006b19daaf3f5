# W111: a loss that an earlier build reported goes with the archive that heard it

**This bug ended** when gateways began to sign their losses in their logs. What follows is from before that.

**How it showed.** A tester of upgrades had a gateway of `313f794` report a loss at the end of its log to one archive, and never sync again. Reads warned. That archive was retired, and reads then gave the older version with no warning.

**Cause.** Such a build signs no report. Trouble that only an archive has signed for ends with that archive's removal, which is the fix of [A08](bug-A08-invented-reports.md).

**No fix is possible** without bringing A08 back. An archive that makes such a loss up sends the same bytes as one that has heard it, and one `remove` serves for both. All that a removed archive said must end with it.
The gateway tells only the archive that it visits, and its build cannot be changed. Its next visit to any archive brings the warning back, and an upgraded gateway signs.

**Test.** Its script in `testing/known/bugs`, which says by hand what that build does.
