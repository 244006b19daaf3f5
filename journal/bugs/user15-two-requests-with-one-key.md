# user15: two requests with one key became one station

**How it showed.** A model that tested as a new data manager found it. `admit` said "Admitted 2 gateways", and one's readings were read as the other's.

**Cause.** The last request of a key won.

**Fix.** `admit` refuses both. We did not have `request` make a new key when the name changes: a folder that has lost only its profile needs its old key, and a mistyped name would destroy that.

**Cost.** None.

**Test.** `two_requests_of_one_key_admit_neither`.
