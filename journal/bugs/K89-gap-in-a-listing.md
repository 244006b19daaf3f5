# K89: `ls` listed a file with a gap as whole

**Found by** a model that reproduced the stated limits.

**How it showed.** With 97% of a log still on its gateway, `ls` gave the full size and no warning.

**Cause.** A listing does not go through a file's parts, and a backlog is no doubt.

**Fix.** It goes through them while the station's log has a hole, and in an excerpt.

**Test.** The case `gap_in_a_listing` of its script.

**Cost.** A station with a backlog, or with files held back, is as slow to list as one in a mesh with a retraction.
