# W161: any command on a stopped archive renewed its parting note

**How it showed.** A tester found it, on real processes. A monitor ran `status --check` on an archive's old host, so its note never lapsed, and [W106](W106-parting-note-on-the-old-host.md)'s wrong answer came however late that host was started again.

**Cause.** A command that stands in for the node took the note as it opened, and left a fresh one as it closed.

**Fix, test and cost.** Those of W106: there is no note any more.
