# H114: a killed `get -r` left a hidden file in the mirror

**How it showed.** A tester of the clients saw it. In a run of kills in the midst of a mirror, a `.tmp` file was left, and no later run took it away.

**Cause.** On Linux a file is written with no name, given a random one, and then renamed. The kill came between the last two.

**Fix.** A new file is given its own name at once. One that replaces another goes by way of a name that is the same each time, so the next run, which has that file still to write, removes it. A lock tells a live writer's draft from a dead one's.

Where a disk has no unnamed files, as on macOS and Windows, a kill still leaves the hidden draft, as it does with other programs. It is never under a name of the dataset, and `get -r` promises to delete nothing that it cannot tell for its own.

**Test.** `the_draft_that_a_killed_writer_left_goes_with_the_next_write_and_a_live_ones_stays` fails without the fix.

**Cost.** None.

**Attacked.** A tester killed 75 runs of `get -r` beside two others in one mirror, and no draft was left. `get -o` wrote a new file, a private one, a link, a dangling link, a locked file and a name of 255 bytes, and 200 runs, eight at a time, all replaced one file.
