# One fleet, and one judge

Status: current

**The problem.** Four harnesses in Python each started real processes in their own way. They had four classes for a machine, four ways to enrol one, three SOCKS proxies
and two ways to cut a disk's power. Two of them, `promises` (2,275 lines) and `recorded` (2,983), were one idea: record what clients send and get back, then judge the record.
A change to what a read may say had to be made in both judges. Neither was a superset. `recorded` had S3, Python, couriers, erasure and a liar, but only seven archives on
loopback, and the suite never played it. `promises` had packets, 458 machines, and `events`, but only the command line.

## The fleet

| Option | |
|---|---|
| Drive the lab's Rust harness from Python | Argued, not tried. The recorded check's worth is that it shares no code with the program or the lab. |
| One `Machine` with one behaviour | The three harnesses fail in different ways on purpose: a script says that it cannot set up, a history ends with its story, and the recorder notes a crash and goes on. It would also have changed 52 scripts and about 30 features while others were editing them. |
| **One `Machine` that acts, and a small subclass in each harness that reacts** | Chosen. No script changed, and features changed only their imports. |

The proxies of `together` and `recorded` became one, in a process of its own, behind the same interface as packet links. Five kinds of cut turned out to be one:
a side, the others, and whether it resets or hangs. The known issues keep their own link and their own card, because scripts subclass them to hold single bytes and spoil single blocks.

Packet links used to put `nsenter` before each command. That could not serve the recorder, whose S3 clients, bucket and liar live in its own process. A thread can enter a network
namespace by itself, and its children and sockets stay there, so `Machine.inside` now does all of it.

A wrong guess: a node's log says ` running ` when it is ready, so the fleet waited for that. With `--json` it does not, and every history stood still.

## The judge

`recorded`'s judge survives, since it names the promises by their ids and knows more kinds of request. Each check of `promises` is now here:

| The old check | Now in | The breach that it reports | Was it in `recorded`? |
|---|---|---|---|
| `saved_objects_reach_the_archives` | `keeps` | a saved object is lost, though its disk was not | there already |
| `rot_on_a_gateway_is_never_silent` | `keeps` | a saved object rotted, and no alert said so | there already |
| `only_a_damaged_card_reports_a_loss` | `causes` | a sound card reports a loss | new |
| `a_full_disk_is_reported` | `causes` | a full disk refused a save, and no alert says so | new |
| `saving_needs_no_network` | `saves` | a save failed, or waited | there already |
| `receipts_are_from_three_archives` | `receipts` | an event names fewer than three archives | new |
| `receipts_outlive_a_power_cut` | `receipts` | an archive lacks what it signed for | new |
| `replicated_objects_have_three_copies_in_a_blackout` | `keeps` | called replicated, and on fewer than three disks | there already |
| `replicated_objects_are_never_lost` | `keeps` | a replicated object is lost; and `receipts`, for what only an event confirmed | there already |
| `members_converge` | `convergence` | digests, states and alerts; and `ending`, for generations, counts, removals, disks and listings | in part |
| `listings_are_true` | `listings` | listed twice; under another name or size; a name that nobody wrote | in part |
| `disks_are_blind` | `secrets` | a name or plaintext is exposed, now with key files; and `listings`: an archive lists names | in part |
| `removed_laptops_open_nothing_new` | `theft` | a removed laptop opens what was published later, now for two laptops, one of which still runs and asks | in part |
| `removals_need_no_quorum` | `saves` | an admin cannot remove a machine by itself | new |
| `reads_give_what_was_saved` | `answer` | bytes that were never saved under this name; and `special_reads`, for `get --raw` | in part |
| `readers_pick_the_same_latest_version` | `ending` | readers pick different versions; a later version survives, and is not read | new |
| `what_is_replicated_is_never_not_found` | `reads` | a replicated id is not found | there already |
| `reads_by_name_are_fresh` | `answer` | an older version, with no warning; not found, though it was replicated | there already |
| `listings_are_fresh` | `listings` | a listing lacks a replicated object, with no warning | there already |
| `nothing_is_called_missing_with_three_archives_dark` | `special_reads` | not found, while it says that three archives are dark | new |
| `two_dark_archives_stop_no_read` | `special_reads` | a write is not read while two of its signers are dark | new |
| `watched_files_read_as_they_were_written` | `answer` | bytes that were never saved under this name | there already |
| `ranges_read_as_they_were_written` | `answer` | the same, for a range | there already |
| `watched_files_are_fresh` | `answer` | an older version, with no warning. `confirm_writes` now lets an event confirm a part | in part |
| `rewritten_files_are_fresh` | `answer` | the same | in part |
| `watched_files_lose_no_row` | `folders` | the same, once the last `sync` has confirmed every row; no whole answer from a healed mesh | there already |
| `the_phrase_and_one_archive_give_everything_back` | `ending` | the phrase does not give an object back as it was written | new |
| `too_few_copies_are_noticed` | `ending` | two archives are left, and not every object is reported | new |
| `the_alarm_is_for_lost_objects_only` | `ending` | counts other objects below three than those that are lost | new |
| `nodes_start_and_stay_up` | `convergence` | a process ended by itself, or would not end | there already |
| `gateways_run_four_threads_at_most` | `alarms` | a gateway has more than four threads | there already |

| The old run had | Now |
|---|---|
| 420 gateways, 30 archives and 8 laptops, on packet links | `--packets --gateways 420 --archives 30 --laptops 8` |
| A small run in the suite | `--mild`, in `test_run.py`. It now has seven archives and not five, and its healed mesh is also read through S3 and Python. |
| Starved nodes, throttled lines, clocks that are wrong from the start, splits of the whole fleet, crowds | `starve`, `throttle`, `wrong-clocks`, `split`, `crowd` |
| Large objects and backlogs on slow links, struck on their way | `backlog` |
| Two laptops removed from opposite sides of a split | `two-thefts` |
| A disk read after each power cut; a read with two signers dark; only two archives left; `put --tar`; `get --raw` | In every run |
| One forgery for each check | `Forgeries` in `falsify.py` has one for each check that is new, and must be caught by that very check. `Lies` has those of the rest. |
| Tests of packet links and of power cuts | `testing/fleet/test_fleet.py` |

Two things are not as they were. The old judge allowed a healed mesh some alerts, and had a test of that allowance; this one looks at alerts only after the write-offs, and then allows none.
A failed run keeps its record and its logs, and no longer the machines' folders.

**Why the suite's run is mild.** A full run can meet a known issue, so it cannot be a test that must pass. `--mild` has the faults and the clients of the old small run, and no more.

**What counts as confirmed.** A read must have what `events` has called announced. In the record of a program that announces nothing, it must have what was called replicated.

## Runs of the merged check

The machine was busy, with a load of 45 to 170 on 32 cores. Test builds breach P111 (a gateway's memory), which is left out here.

| Run | Build | Outcome |
|---|---|---|
| `--mild`: 23 runs, 15 of them of seed 2 | `090a275`, and test builds after it | One breach, and one error of the recorder; see below. 107 to 178 s each. |
| Seeds 18002, 21001 and 21002; seed 21003 | `090a275`; a test build after it | No breach. |
| `--packets`: seed 5 with 20 gateways and 9 archives, and 22003 with 60 and 14 | `090a275` | No breach. |
| `--packets` with 420 gateways and 30 archives: seeds 22001 and 22002 | `090a275` | **Neither was played to its end.** Each was stopped by hand once its first wait for calm had run out. |

**Seed 22001** showed two faults of the recorder. One admin admitted a gateway without having heard of the other's restatement, which voids that by design; now the restatement reaches both first.
And a fault's end was noted 9 s after the archive had restarted, so six archives seemed to call a dark one live; now it is noted before the restart.

**Seed 22002** ran at a low priority on ten cores, under a load of over 130. Seven minutes after the blackout, 29 of 30 archives were still catching up. Whether that was the load or the program is not known.

**In both, the archive with a cold store passed its 256 MiB.** In the first it had 257 MiB where the others had at most 111. That is not traced.

**The mild run's breach** was of seed 8: `verify` passed a folder in which a stretch of a file of keys had been zeroed. An erased seal is zeros already, so the recorder may have changed nothing, but the folder was not kept.
It now spoils a file until its bytes differ. The old small run damaged no rescued folder, so the mild run no longer does. The recorder's error was to strike a logger that a mild run never starts.

## The suite's time

The eight steps in Python ran one after another. They mostly wait, so one now runs for every eight cores, and on two cores still one at a time. Four at a time took 193 s, where their own times added up to 735 s.
That was one run, in which the drivers' step ended early for want of a program; it takes 27 s. The tests in Rust still run eight at a time, and alone, since their meshes would slow each other.
