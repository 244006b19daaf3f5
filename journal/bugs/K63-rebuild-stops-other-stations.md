# K63: a rebuilt catalog stopped reads of sound stations

**Found by** a model that reproduced the stated limits.

**How it showed.** A page of the catalog rotted. `ls --stale` of one station exited 3, because another had a batch that does not open.

**Cause.** After a rebuild, the check looked at every producer, since it did not know what the read was about.

**Fix.** A read notes which producers it has checked, and what it was told of their sealed batches. Only news about those fails it.

**Test.** Its script in `testing/known/settled`. A full disk under a catalog of over 192 MiB was not tried.

**Cost.** None.
