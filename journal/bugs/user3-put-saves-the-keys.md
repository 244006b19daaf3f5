# user3: `put` of a home folder published the machine's keys

**How it showed.** A model that tested as a new data manager found it. A colleague fetched them, and removed a gateway as the admin.

**Cause.** Only the watcher looked for the node's folder.

**Fix.** Every object passes through `Upload`, which refuses one that has this machine's own key anywhere in its bytes, or has the name of any machine's key file. So a plain tar file and an S3 upload are refused too. `put` skips any node's folder, and `put --tar` skips key files, each with a remark. A key inside a compressed file cannot be seen.

**Cost.** Each save is searched for one or two strings of 32 bytes. That was not measured.

**Test.** `no_way_of_saving_takes_a_machines_keys`, and `a_key_is_found_however_the_writes_divide_it`.
