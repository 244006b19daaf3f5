# keel4: `sync` exited with 0 though every archive had lost a write

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway with a `--disk-budget` had dropped its copy of a picture, and the picture's file then vanished on every archive. The gateway held the proof, and said nothing.

**Cause.** A loss that the archives know of was counted only while the gateway had a copy, on the ground that they tell of it themselves. But only the station can put the file again.

**Fix.** Every loss counts until it is back, is written off on the gateway, or has its positions retracted by an admin.

**Cost.** After such a loss `sync` exits with 3 until a `write-off`, even if the watcher has saved the file again. Two settled scripts took the exit 0 for granted, and now accept that one message.

**Test.** Its settled script, and `blindmesh-sim --losses`.
