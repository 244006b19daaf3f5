# W15: `get | sort | put` saves an empty version

**How it showed.** With no node running, `put` took the folder and waited for its input. `get` waited a minute for the folder and failed, and `put` saved 0 bytes.

**Cause.** A command that opens the node itself kept it while it waited for a pipe.

**Fix.** A `put` or a `get` that has waited two seconds for its pipe lends its node to other commands (`local/pipes.rs`). When it has done, it closes its output, and waits up to a minute for them to finish.

**Test.** `get_can_be_piped_into_put_with_no_node_running_whichever_has_the_folder_first`. Without the fix `get` fails after a minute.

**Cost.** A node that is lent goes online. `run` fails at once while it is lent, as it does beside `get --follow`.

**Since then.** That fix left a `put` to fail if it needed a minute more than the `get`. [H43's fix](H43-save-waits-behind-another-command.md) has replaced it: the node is no longer lent, for it belongs to no command.

**Attacked.** With H43, whose page says what was found.
