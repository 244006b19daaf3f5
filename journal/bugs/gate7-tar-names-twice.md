# gate7: `put --tar` gave two files one name in silence

**Found by** a model that tested gateways.

**How it showed.** A stream made of two folders had `level.csv` twice, and the second hid the first.

**Cause.** Only the names of different streams were compared.

**Fix.** `put` says so, if the name is among about the last 50,000. Both are saved, as versions. It does not fail, since a logger may feed it the versions of one name on purpose.

**Later.** It now fails, before it saves the second, if the stream has a folder's entry, or the second was written before the stream began. Those are files that lay side by side. To refuse every repeat would stop each program that feeds it versions, as the lab does. The script tests the refusal.

**Test.** `a_tar_stream_that_has_one_name_twice_is_remarked_on`.
