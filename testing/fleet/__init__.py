"""Real processes, and the links, disks and clocks around them, for every harness in Python: see README.md here."""
