# desk10: a second client let a paged `ListObjects` miss a file

**Who found it.** A model that attacked the first fixes.

**How it showed.** Three files of four were listed.

**Cause.** The node keeps a seam for each marker, and the second client's newer seam replaced the first's.

**Fix.** A page that would end at a marker with another seam ends one key sooner. To refuse every use of that marker would have stopped the client that begins again, for ten minutes. A page of one key cannot end sooner, and still replaces the seam.

**Test.** The script.

**Cost.** Such a page is listed twice.
