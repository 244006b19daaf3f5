# W44: `pin` succeeded over a batch that had rotted

**How it showed.** In one recorded run, the first sector of a laptop's segment was zeroed. `pin` then exited 0, and a pinned file failed with no link.
The test below does the same in small. That run itself was not repeated.

**Cause.** `pin` checked for missing batches first, and read them afterwards. One that proved rotten was struck off, to "arrive anew", and nothing
waited for that. What had been pinned before was not read at all.

**Fix.** Before it returns, `pin` reads back the batches of the stations under its prefix, and all that is kept. If anything was lost since it
began, it starts again, and so fetches that. It fails if that happens four times in a row.

**Test.** `a_pin_succeeds_only_once_what_has_rotted_here_is_back` could not read the file with no link.

**Cost.** Each `pin` reads all that is pinned from the disk once.

**Attacked.** `sync` exited 0 over the same rot, and the pinned file then failed with no link. It now reads back what is pinned, as `pin` does.
`a_sync_fetches_again_what_has_rotted_under_a_pin` failed without that. So each `sync` of a laptop reads all that is pinned once. Waiting for a write does not.

**Attacked again.** A laptop's pins, segments, catalog, keys, list of pins and index were each zeroed in two places, cut in half, and deleted. Whenever `sync` then exited 0, the pinned file read with no link.
With the list of pins cut or deleted, it failed and said why. An `unpin --all` in the midst of a `sync` left nothing on the disk.
