# W53: a parting note answered for a removal that came in a ticket

**How it showed.** A tester of the core found it, on real processes. Three archives stopped cleanly, and a write was replicated on the other three, which died. One of those was removed.
The stopped ones joined a later ticket, started, and were whole at once. Reads vouched for the older version, which [W40](W40-removed-archive-and-two-dark-ones.md)'s fix should have stopped.

**Cause.** The note named only what the archive held. The next start took every removal in its roster for settled, even one that had come during the stop.

**Fix.** The note also covers which archives had been removed.

**Test.** `a_parting_note_does_not_answer_for_a_removal_that_came_during_the_stop` found the archive whole without the fix. The script that showed the bug now gets a refusal.

**Cost.** Such a start is like one after a reboot. So is the first after this upgrade, in a mesh that has ever removed an archive.

**Attacked.** A tester ran the script again, and it found all well. Nothing else was tried.

**Since then** the note has been deleted, and this test with it ([W106](W106-parting-note-on-the-old-host.md)). No start is whole at once.
