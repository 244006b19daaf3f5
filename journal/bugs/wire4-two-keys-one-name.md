# wire4: S3 gave two keys one name

**Who found it.** A model that tested the clients.

**How it showed.** `level.csv` and `gauge/level.csv` both got a 200 on the gateway `gauge`, and one hid the other.

**Cause.** A gateway's key may leave out the station's name.

**What was tried.** The gateway remembered how each recent name was spelt, and refused the other spelling. The script passed, and two older tests
failed. `boto3_writes_on_a_gateway_and_reads_on_an_analyst` sends just the script's two requests, and means the second as a new version, as the
manual has always allowed. So it was taken out, and this is now [a stated limit](../folds-and-shared-rows.md#two-faults-of-s3-that-stay). Its code is `s3/spellings.rs`, in the history.

**What is left.** The two histories are the same requests, so any refusal breaks a documented use. One could refuse only rclone, which never
means two spellings as one file. A restart would forget that too, unless hashes of names were kept on the card. The first upload is still there, as a version.
A gateway could raise an alert when it sees both spellings, but that would be no fix.

**Test.** `testing/known/settled/wire4_two_spellings_of_a_key_are_versions_of_one_name.py` checks the stated behaviour. It does not show a fix.

**How far it reaches today.** On the gateway `gauge-7`, the keys `a.csv` and `gauge-7/a.csv` are one name. If that matters, begin every key with the station.
