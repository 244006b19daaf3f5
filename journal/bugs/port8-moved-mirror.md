# port8: a mirror that was moved kept a renamed log twice

**Who found it.** A model that tested the clients in a later round.

**How it showed.** After `rsync -a`, `today.csv` stayed beside `04.csv`, in silence.

**Cause.** Nothing was said of a copy whose version was not known.

**Fix.** It is named if the last file of its name has moved. It is not deleted, since it may be the user's own.

**Test.** The script.

**Cost.** Each unknown file in the folder costs a lookup.
