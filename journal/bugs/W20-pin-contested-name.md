# W20: a pin missed what came while a name was contested

**How it showed.** After `keep`, those files could not be read offline.

**Cause.** The walk had passed them under the suffixed name, and started over only if the prefixes changed.

**Fix.** A walk's `Scope` has the names of the stations too, and one roster serves a whole round.

**Test.** `a_pin_keeps_what_came_while_its_stations_name_was_contested` counted one object of two without the fix.

**Cost.** A pin walks again when a station under it is admitted or renamed.

**Attacked.** The laptop ran throughout, and the other admin ran `keep`. After a `sync` and a kill, both files were read with no link.
