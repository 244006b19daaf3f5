# desk13: a follower repeated a file that was moved in twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** The file's early rows came twice.

**Cause.** As in [desk12](desk12-two-moves-and-a-clock.md), the search missed the first move.

**Fix.** The note of a move says from which offset all has been given.

**Test.** The script. The model of moves now also counts how often each row is printed.

**Cost.** None.
