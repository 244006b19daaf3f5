# H132: `sudo blindmesh status --check` exited 1, and not 3, if the service was stopped

**How it showed.** A tester of operators' tools ran the handbook's check as root, on a stopped node whose folder was another user's, as under the package. It exited 1, so a script that looks for 3 missed a dead node. That breaks P100.

**Cause.** Root may not open such a folder, since files that it made there would stop the service. That refusal was a failure like any other.

**Fix.** For `--check` it exits 3, with the same words, which say that the node is not running. It prints no status, since that would take opening the folder. Other commands still refuse, and say which user to run them as.

**Test.** `a_check_of_another_users_node_that_is_stopped_exits_3` fails without the fix. It checks nothing unless it is run as root.

**Cost.** None.

**Attacked.** Another user's killed node exits 3, and a running one 0. No file of root's is left. With `--json`, nothing is printed.
