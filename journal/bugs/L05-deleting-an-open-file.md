# L05: `--watch-delete` deletes a file that is open

**How it showed.** A file that a container, a mapping or another user had open was deleted, and all later rows vanished.

**Cause.** Open files were found by their paths in `/proc`.

**Fix.** The kernel is asked for a write lease, which it gives only if nothing else has the file open. The lease is held from the last comparison to the deletion. A program that begins to open the file meanwhile would still get it,
so the file is first renamed aside, and is put back if the lease has been broken. A scan puts back one that a crash left aside. If the kernel will not say, the file stays and `watch_unsaved` says why. The Debian service gets `CAP_LEASE`.

**Test.** `a_file_that_is_open_under_another_name_is_not_deleted`, which loses its second row without the lease, and `a_file_that_is_wanted_at_the_last_moment_stays_and_so_does_one_whose_deletion_was_cut_off`.

**Cost.** Nothing is deleted on a share that has no leases. A logger that opens a file just as it is compared waits for that. Each deletion syncs its folder.

**Attacked.** Thirty kills at random moments of a gateway that was deleting a slow log lost no row. A name of over 236 bytes could not be renamed aside, so its file stayed, with an alert for good. Such a file now goes
into a folder instead (`a_file_with_the_longest_of_names_is_deleted...`). A logger that opens with `O_NONBLOCK` during the lease is told to try again.

**Attacked again.** A file with a name of 255 bytes that a crash had left in that folder was put back, stayed while it was open, and read whole.
