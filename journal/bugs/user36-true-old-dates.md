# user36: a true date of years ago was marked as a wrong clock

**Who found it.** A model that used the product as a new user would.

**Fix.** A file that is put keeps an old date with no mark, unless that is one at which clocks begin again. `ls --objects` goes by the same rule.

**What has no fix.** A watched file's date is its logger's. A logger whose clock has begun again at its factory's date in 2019 writes a file today. Somebody else copies a true file of 2019 into the folder, with its time.
The gateway sees the same new file with the same time. If neither were marked, `--since 7d` would leave out today's readings in silence. So both are marked. Both are still found under their dates.

**Test.** `testing/known/settled/user36_old_file_called_wrong_clock.py`.

**How far it reaches today.** A file that is dated before 2020 is marked `wrong clock`, even if the date is true.
