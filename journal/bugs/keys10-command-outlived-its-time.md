# keys10: `on-receive` outlived its ten minutes

**Found by** a model that tested keys and orders.

**How it showed.** `orders` said that the command was killed, and the loader ran on.

**Cause.** Only the shell was killed. A `notify` command had the same fault.

**Fix.** Both run in a process group, which is killed when the time is up or the node stops. On Windows `taskkill /T` does that, which has not been run.

**Cost.** A node that is stopped ends a command that is under way, as systemd already did.

**Test.** `a_script_that_is_given_up_takes_its_children_along`.
