# H63: a backup that was copied over a gateway's folder made replicated objects pass for lost

**How it showed.** A tester of the core found it. After `cp -a backup/. dir`, `saved_lost` stood, `sync` failed, and reads of the station exited 3, though the archives had everything.

**Cause.** The old cursor lay before the first log that was left, and so all between them seemed to have vanished.

**Fix.** The cursor is said again in the name of an empty file in `data/released`, which a backup cannot overwrite. A start goes on from the furthest such name that its logs reach (`outbox/released.rs`).
The name has the count of losses too, so a real one is still told, and so is a log that has vanished beyond it.

Asking the gateway's own store would not do: the backup overwrites its index and its newest segment as well.

**Test.** `a_backup_that_is_copied_over_the_folder_makes_no_loss_and_hides_none` counted three false losses without the fix. The tester's script passes.

**Cost.** One rename, with no fsync, whenever the outbox deletes files. It does not help if the folder was last run by an earlier build.

**Attacked.** A tester put the name ahead of a real gateway's unsent saves, small and large: by changing its digits, with the cursor deleted too, and by leaving a later name beside an image or an old `outbox`. It also copied a backup over twice.
Every save arrived, since a log is deleted only by the ids in it. But a rotten name could make a false loss, or hide a log that had vanished: [H72](H72-rot-in-the-cursors-name.md).
