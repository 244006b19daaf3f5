# user19: `write-off` on a gateway blamed the archives

**Found by** a model that followed the handbook.

**How it showed.** The last step for a copied card exited 1 on the copy that lacked the alert, and said to bring back or remove archives.

**Cause.** With nothing to write off, the command asked for a count of copies, which a gateway never takes.

**Fix.** On a gateway, having nothing to write off is a success.

**Cost.** None.

**Test.** `a_gateway_with_nothing_to_write_off_blames_no_archive`.
