# W34: a gateway that is put back with its memory gives an older version

**How it showed.** The original held five rows, gathered them, and saved a name. The copy then saved that name again. A read gave the original's bytes, with no word.

**Cause.** Readers notice two copies of one process when both publish the same link of one life. Gathering uses up links and publishes none of them, so the copy's link was disputed by nothing, and passed for earlier.

**Fix.** Where two batches give one position different links of one life, the one with the earlier links can honestly have only held rows, as an image does. If it has anything else, links prove nothing from there on, and the read warns.

**Test.** `links_prove_no_order_once_a_copy_has_saved_a_file_where_its_original_held_rows`, for either order of arrival.

**Cost.** In one order of arrival, a look through that station's rows of the catalog for each such pair of batches.

**The rest of it.** The copy could fill the original's positions with rows, and save the name further on. The old script gave its two processes one chain but two clocks, so their first objects differed, and the read warned. With one clock it showed the bug in three runs of three.

`catalog/forks.rs` now judges a life as a whole, and not batches that overlap. One process gives later positions later links, but for rows that it held and replaced, and nothing of its life goes on from those. So it was copied if
a replaced object is no row, if a batch goes on from replaced rows, or if one link has two objects at any positions. Replaced rows are compared with the file that is read, as another card's are.
The last three tests of `catalog/tests.rs` cover the first three cases; the script showed the older version without the fix.

Catalogs are rebuilt once. They gain an index, and each batch costs a look at its two neighbours. In a life that has twins or replaced rows it costs a look at all the others, up to 8,192. Beyond that the life proves nothing. Once an image has sent held rows, reading that file may fetch some of it twice.

**Attacked.** One form was left silent. The original saves A and then the name, and A rots, or dies in its backlog. The copy saves the name under A's link, hears of its original, and so signs in a later era.
An image that sends what its original lost publishes the same. A read now warns in both (`sent_by_later_disk`), and the next write of the name ends that. The Python reader does the same.
`a_version_that_only_a_later_card_sends_is_a_conflict_though_its_link_is_the_earlier` got a plain answer without it. It costs a conflict for each name that an image sends late, and one more look for each name that has several versions.
`a_backlog_that_a_clone_sends_in_a_greater_era_does_not_replace_what_its_life_saved_next` had just those batches, and expected no warning. It now expects the same version with that one conflict, and that this one ends once the original's own batch has come.

**The copy can often tell.** It wakes in the past, and then its clock is put right, by the hypervisor or by NTP. So a save now begins a new life if the clock has moved by more than a second against the time since boot (`node/clock.rs`).
The copy then uses none of its original's links, whatever either of them loses and however it publishes, and the read warns. No format changes, and no honest backlog warns.
`a_snapshot_whose_clock_is_put_right_saves_nothing_that_passes_for_earlier_than_its_originals` got the older version, with no word, without it. The script had stopped the clock for one save and then let it jump. It now lets it run on, so that it shows what is left.

It costs one capsule, about 2.4 kB on the radio, at the first save after a clock has been set. On Linux a suspend costs nothing. On macOS it costs one.

**Still open.** The read is still silent if all of these hold: the copy's clock shows no such jump before it saves; its original never published the links that it uses; and it publishes in no later era, as when it exports before it has heard.
One process that saves the name twice, and sends the first late, publishes the same links at the same positions in one era. That is every backlog that goes newest first, so no reader can warn on today's batches. These were weighed, and not built:

- *Each object names the one before it, or has bytes from the kernel.* That shows nothing across a gap, and the bug needs a gap.
- *The batch after a gap names the last of the backlog.* It does already. But a removal, rot or a courier's other cut gives an honest backlog other ids, and those would warn.
- *A late batch proves that its signer had the newer object,* by a path in a tree of hashes or by a new era at each jump. An honest batch can be exported before the newer object is saved, and be imported after it. It can prove nothing of that object.

**No format ends it altogether.** Take two histories. In the first, one process saves A under a name and then B, and both are published. In the second it does the same, but a snapshot was taken before A, and is put back after B.
The copy saves A again, and exports it. If its clock and the kernel's random bytes went back with it, its export is byte for byte what the original had published, whatever a label or a batch holds.
The archives have the same in both, and the last write is B in one and A in the other. Only a warning on every name that was ever saved twice would cover that.

**With fresh random bytes it can be ended, at one of two prices.** Say that a reader has the newest batch, and one object that this overtook. That object may have been exported before the newest was saved, so only the newest can vouch for it.
The snapshot may have been taken before any of the n that were overtaken, and each has random bytes of its own. So the newest batch must be a filter for n independent values. To catch all but one copy in 2^b takes n times b bits.

- *Pay those bytes.* At 32 bits, a backlog of 10,000 objects puts 40 kB ahead of the newest reading. That is the wait which sending the newest first exists to avoid.
- *Or prove no order across a gap.* This was tried as a count in the histories. Of 29,156 reads of a gateway that was never copied, 161 would have warned, and S3 would have refused each. That is worse than the bug.

**Other evidence was looked for.** The disk goes back with the memory. Fresh random bytes tell the copy nothing, since it cannot compare them with its original's. A hypervisor's generation id would tell it,
but on the virtual machine that was tried, Linux has its driver and gives programs no file from which to read it. Each version could name the last of its own name, but that shows nothing if the original lost that one too, or has restarted since.

The other silent cases in KNOWN-LIMITS.md leave no evidence. A write that was never published looks like none. A thief with the key signs what its gateway could have. The first release never let its time go back on one disk,
so a wrong clock matters only between two disks. Those leave the same batches whichever saved last.

**Attacked again.** A tester made a watching gateway's clock jump by seconds, days and a year, among held rows, cut links, kills and objects of 9 MB. Four runs of 70 steps gave every file whole, with no warning. Four more, with images put back, gave no wrong bytes in silence.

**Later.** This is now in the threat model, as a history that no rule can tell from a harmless one. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.

**A second reader** tried to break this proof, and could not. With the clock and the random bytes put back too, the two histories have the same bytes everywhere. It is now a stated limit, and its script in `testing/known/bugs` has gone.

**How far it reaches today.** A running gateway was restored from a snapshot of its memory, and saved before its clock was put right. So stop a node before you take a snapshot.
