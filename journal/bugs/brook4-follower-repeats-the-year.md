# brook4: a follower repeats the year at a merge by way of a new file

Status: replaced by [Following by the table](../following-by-the-table.md)

**Who found it.** A model that tested the clients.

**How it showed.** After `cat year.csv today.csv > year.new; mv year.new year.csv; rm today.csv` the year's rows came twice. The listing had them once.

**Cause.** `Recent::version_beside` in `feed/taken_up.rs` pairs versions by the name of the new one's first part, which is `year.new`. The rename pairs nothing.

**Not fixed.** A held part could be compared with the file whose name its own then takes.

**Test.** Its script in `testing/known/bugs`.
