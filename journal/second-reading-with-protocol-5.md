# A second reading of the tests that changed with protocol 5

Status: current

A test whose expectation changes must be as strict as before, and somebody who did not write the change must check that.
A model that wrote none of these changes read them. This is no outside audit. It built nothing and ran nothing, so each finding
below comes from reading, and a remedy may show a fault in the product when it is first played.

The commit that it read also had the gateway's four rules and the reader's shared rows, which came to the main branch later. The findings about
`testing/histories`, wire2, wire10, gate8, K11, port7, the recorded judge and the four proofs are of those. K1, tide3, left21 and `radio` have been restored.

## What was read

It read the difference between `412e7ab7` and `e96e10d6` for the tests of the crates, the Python package and the Python reader,
and for the scripts and harnesses in `testing/known`. It read the same for `testing/histories`, `sim`, `recorded`, `together`,
`attack/tests`, `planted` and `platforms`, and for the lab's checks of convergence. It read each script that was rewritten on its
way to `settled` beside its old text, and the new judges `promises.rs`, `table.rs` and `_table.py`.

It did not read the product's changes, the unit tests inside source files, or tests that are wholly new. Of `changes.rs`,
`retraction.rs` and `spool.rs`, which replace older tests, it read every test's name and only some bodies. It did not read the
changes to the fleet, the drivers, the fuzzers, the frozen vectors or the lab's measurements, or any commit after `e96e10d6`.

## What holds

- The settled weir8, rows5, rows12 and record8 are unchanged, and so are the modules `_gate.py` and `_mesh.py`.
- Seventy-three ids left the list of known issues. All but K6 have a script in `settled`. Those of K86, left4 and wire4 do not
  show the old faults, which are now stated limits. Those of K71 and left25 cover only a mesh that is founded with its archives.
- The simulator's checks are as strict or stricter. A base that has rotted on every archive now makes an orphan, as was designed.
- The scripts of left26, well6 and sill7 wait up to 600 s for one or two syncs, where they tried many for 20 to 50 s. They ask
  for the same bytes after fewer syncs, so they are as strict about the outcome. They no longer bound the time, which no promise does.
- K30 checks the stated bound of 90 s. K8 checks the refusal and then the cure. K38, mead1, left3, left22 and lead5 are stricter.
- Adding `--stale` to `recover read` keeps each expected exit code's old meaning, and left3 covers the command without it.
- The other tests of hidden deltas, of rewraps and of the watcher's guesses went with their mechanisms, or follow the new rules.

## What is weaker

| Test | What it no longer catches | Remedy |
|---|---|---|
| `check_rows` in `testing/histories/src/rows.rs`, and `check_counts` in `arrivals.rs` | Both demanded a warning for every doubled row. Now only a made-up name's dated rows need one, and only against its successor. So nothing in the model guards the warning for a log that was moved while a card was replaced, which we kept on purpose. Five of long1's seeds failed as "twice in silence", so their passing does not show a fix. | Demand again that one of the files warns, unless the row is in `ledger.rewritten` and no name has a `~`. If a seed of long1 then fails, list it again. |
| `check_table` in `promises.rs` | It takes only files that begin with `HEADER`. The rows of `export.csv` had to be listed before. They may now be folded, and are never sought in the table. | Also take files that begin with `Serial_number:`. |
| `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival` | Its seeds with no spool fell from 60 to 30. | Play 60 again. |
| wire2 | The variant that is played, `--cr10`, passes if `rows` fails in any way and the listing tells of a fold. Nothing checks that the folded rows can still be read. | Demand exit 3 from `rows`, and every row in some version that `ls --versions` names. |
| wire10 | Any warning at all excuses missing or repeated points, and neither `rows` nor the versions are read. | Demand every point in some version. Accept only the fold's warning for a missing point, and only that of shared or repeated rows for a double. |
| gate8, K11, and wire2's other variants | They only count the lines of `rows`. A row that is lost beside one that is doubled passes, and so does a failing exit code. | Demand exit 0 wherever the rows are dated, and as many distinct times, or values, as were written. |
| port7 with `--packed`, the variant that is played | `is_told=False` accepts rows that are twice in silence, which was the bug. `get -r` promises a line about such copies. | Delete that argument, and the parameter in `_table.py`. |
| `deltas/model.rs` | Each saved id had to give its own bytes. Now any state of any file passes, and a version that is not listed is never missed. | Keep the id that `Site::save` returns with its bytes, and compare those. Drop the unchecked ones when an old card is put back, as before. |
| K1 | It judges only if `sync` exits 0. A `sync` can now fail for the lost base alone, and the script then passes whatever became of the delta. | The file is watched, so demand that `get --stale` gives its new bytes within a minute of further syncs. |
| tide3 | It now reads with `--stale`, and ignores whether anything was saved. As before, it passes if nothing is confirmed. | Assert each `deliver`, fail unless `is_confirmed`, and drop `--stale`. |
| The settled left21 | It stops at the first file that is not saved, and passes with none. A watcher that saves no delta on a full card makes it empty. | Assert that `files` has all 19. |
| `radio` in `testing/recorded/features` | Nobody reads `survey.bin` back, so a change that is never sent passes as a cheap one. No other file of that run goes as a delta now. | Demand that both syncs succeed, and that a laptop reads the changed bytes. |
| `NO_EXCUSE` in `testing/recorded/judge.py` | The new line "Dated rows of other files are repeated" is not in it, so that can excuse an old or short answer under `--stale`. | Add those words. |
| `a_recording_that_is_closed_and_moved_between_two_looks_is_listed_once` | Its case of a copy was dropped, and has no new expectation. | Put the case back, and expect both names, with the closed bytes under `copy.wav`. |
| `a_copy_of_rows_that_were_then_corrected_is_not_saved`, and the edited case of `a_piece_that_is_half_packed_goes_on_while_its_file_only_grows` | They went with the turns. No test in `spool.rs` is named for an edit to a file that waits. | Edit an early row of a log that waits in the spool, then begin it again, and expect the corrected bytes in a listed file. |
| `power_cuts_that_take_back_a_file_do_not_take_back_its_cursor` | Its assertion about the label was deleted. | Assert the label that the four rules give. |

## The proofs

**left4 holds only in part.** No answer is right for both clients, so there is no whole fix. But there is a safe refusal: a `GET`
could fail if the last listing of its name, on any connection, gave another file. The proof sets that aside because an answer would
depend on earlier requests, and because any client's listing would fail every other's read. The server already keeps that very
record, in `LastListed`. And a read would fail only between a rotation and the next listing. That would still miss a second client
that lists in between, and a restart. So left4 is a choice between a silent miss and some needless refusals, and should be stated
as one. The settled script shows only that `If-Match` works.

**wire4 holds.** The two programs send the same requests and need different listings, and each spelling is documented. Keys that
all begin with the station cannot meet. The silence is not forced, since a gateway could raise an alert when it sees both spellings,
but that would be no fix.

**K6 holds.** Rows that leave while the gateway is off leave the same folder as no rows. While it runs, a notification can come
after the truncation, so notifications only narrow the gap.

**K86 is a matter of cost, and its page says so.** Reading the whole log at each look would end it. The stated limit says only that
the edit comes late. It should also say that a read meanwhile gives, with no warning, new rows beside the uncorrected one. P59
promises the opposite, and should name this exception.

The pages of K6, K86, left4 and wire4 still say that the bug is open, or name a script in `testing/known/bugs` that has gone.
