# W191: a killed `unpin` undid the `pin` that followed it

**How it showed.** A tester of the clients paused a laptop's node, killed an `unpin` that hung, and then ran `pin`. Once the node went on, that exited 0 and left nothing pinned, 11 times in 80. A killed `pin` could undo an `unpin` too.

**Cause.** Both calls waited in the socket, and the node served them side by side. Only `put` asked whether its command was still there ([W133](W133-killed-put-overtakes-the-next.md)).

**Fix.** The node begins no call whose command has gone, whatever the command. The two calls that hold and close a stand-in are the exceptions, since it must hear of those to end.

**Not mended.** A call that the node had begun before its command was killed may still finish, as before. Nobody has shown such a one to pass a later command, and no lock rules it out.

**Test.** `an_unpin_whose_command_has_gone_is_not_begun_since_that_could_undo_the_next_pin` lost its pin without the fix. The tester's script now loses none of 80.

**Cost.** One system call for each call.

**Attacked.** None of 80 pins was lost, and none of 12 killed retractions was begun. 160 commands beside 80 killed ones all succeeded.
