# L21: a `run` waited behind a `sync`, and saved nothing meanwhile

**How it showed.** A tester who checked a record of clients' requests found it. A modem's hook called `sync` just before the node had started, and the link then failed. `run` waited for that command
for as long as the link was down. It watched no folder and served no S3, so three of four readings that the logger overwrote were never saved.

**Cause.** Since [H43](H43-save-waits-behind-another-command.md), `run` waits without limit for the node that stands in for it, and a command held that until it ended.

**Fix.** `sync`, `put --wait` and `get --follow` can wait for ever, and can begin again. They now let go of the stand-in as soon as a `run` is waiting (`Client::giving_way`), and go on beside that `run` once the stand-in has closed.
`put --wait` first finishes saving. Any other command may be waiting for a person, or for input that never ends. So a gateway's `run`, or any that watches a folder, closes the stand-in after 30 s.

**Test.** `commands_that_wait_for_dark_archives_give_way_to_a_run_and_go_on_beside_it` and `a_gateway_starts_though_a_command_waits_for_input_that_never_ends`. Without the fix neither node started. The tester's script now saves all four readings.

**Cost.** A command that is cut off after those 30 s fails, and says that the node stopped. One more call on the local socket.

**Attacked.** A tester started `run` under `sync`, `put --wait` and `get --follow` with every archive down, on a gateway and on a laptop. It started at once, none of them ended early, and the first two ended well once the archives were back.
So did they in 25 races with a start. A `put -`, a `put --tar -` and a `get --raw` that were cut off after 30 s each exited 1, and the half of a file was not saved. A stand-in that is not a fork was not tried.
