# wire18: the pattern for a rotating log missed one with a dot in its name

**Who found it.** A model that tested the clients.

**How it showed.** `PM2.5*.csv*` left out `PM2~KEY.5.csv`.

**Cause.** A lasting name has its key before the first dot.

**Fix.** The program and Python's `glob` select such a name as if the key were before any dot. The names stay, since labels and mirrors have them. An S3 client matches patterns itself, so it still needs the star before the first dot.

**Test.** The script.

**Cost.** Such a pattern lists from the first dot.
