# stress31: archives hung up on each other in a drain of photographs

Status: current

**How it showed.** 400 files of 300 kB took 6 to 21 s on a fast link, against 1.4 s for as many bytes in files that need no spool.

**Cause.** Forwards run up to two windows ahead of their relays, and a standby kept four idle spools. It closed the connection when a relay resumed one that had gone.

| Option | |
|---|---|
| Keep 127 | It ended the fault in a trial. But a standby that is never sent the relay would keep that many videos. |
| Only ask for the object again | Each photograph would cross an archive's line twice. |
| **Keep the latest 4 MiB as well, and ask again for what has gone even so** | Chosen. |

**Cost.** Up to 4 MiB more of spools for each gateway and forwarding archive, which make way when room is needed. Nothing on the radio.

**Tests.** Its script, and `a_window_of_forwarded_photographs_is_kept_and_a_relay_that_outlasts_its_spool_is_asked_for_again`.
