# L28: a laptop with no link removed the last holder

**How it showed.** A tester of the recorded check found it, on five real archives. Two of a write's holders came back empty, and the third was down. An admin with no link removed that one, with no `--force` and no word of copies.
The rest became whole, and `get` gave the older version in silence. It is [L24](L24-remove-beside-emptied-archives.md) with the laptop's link down.

**Cause.** A laptop that could count nothing took it that at most one other archive had failed. So it let a mesh's first removal of an archive pass.

**Fix.** Where it cannot count, it refuses (`admin/copies.rs`). An exception for archives that may be a thief's went with [L30](L30-remove-after-the-founder-has-left.md).

**Test.** `a_laptop_that_cannot_count_retires_no_archive_without_force` saw the first removal succeed without the fix. It had expected that, under another name.

**Cost.** To remove an archive offline takes `--force`. Gateways and laptops are removed as before.

**Attacked.** A tester ran the script again, and it was refused. With a link, real archives were removed without `--force` in a mesh with no data, when one was dead, and just after all had restarted.
`--sync-timeout 0s` now takes `--force`, and so does removing a mistyped archive before any has started.
