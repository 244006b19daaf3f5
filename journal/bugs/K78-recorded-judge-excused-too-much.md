# K78: the recorded judges excused what the promises do not

**Who found it.** A model that read the project's own records of its tests, and one that wrote a checker of its own.

**How it showed.** Six new seeds had no breach on a build in which that checker found eight bugs.

**Cause.** Each excuse was added to end a false alarm, and was made wider than its cause.

**Fix.** [Refusals and stalls](../judging-refusals.md) have their own page. These are the other excuses.

| It excused | It now requires |
|---|---|
| A watched row, unless its `sync` began 4 s later on an undisturbed gateway | Each `sync` that exits 0 confirms every row before it, unless the logger emptied the file meanwhile. |
| Every object over 64 KiB on the budget's gateway | `put --wait` must have said that some wait, and the object must be bulky after packing. |
| Rows that are listed twice | A mirror has each log once, or names the two. |
| Any old answer, after 6,000 characters of warnings | All that is said is recorded and read. |
| Any 409, or "has not all arrived", from a healed mesh | The doubt needs a cause in the record. |
| Every loss before one `saved_lost` | The alert must count at least as many as were lost. |
| An archive's short `sync`, after any remark | No remark excuses it. |
| Whatever an archive lacks, if it had ever rotted | The rot must be later than the start of the writer's run, whose keys it may have hit. |
| P104, and the alert of P28, which were only counted | Both can fail. |
| In the second recording, an old read with any warning | Every read that exits 0 is fresh, and every warning has a cause. |
| A follower's repeats, and an old database before the healing | A row comes again only at the same place after a crash, or after a lost card. A database has each commit from before a `sync`. |

**What stays.** Under shares, an archive's `sync` is judged only in a calm mesh, since its share depends on who is dark. Nothing checks that rot cost *only* the damaged records. Reads go by what is announced, as the promises do.
That checker also had eleven styles of rotation, `get -r --follow` and `--bookmarks -`, which neither recording has.

**Test.** Each check has a forgery in `falsify.py` or `features/falsify.py`, or a case in `test_judge.py`.
