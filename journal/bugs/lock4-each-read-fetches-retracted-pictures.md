# lock4: each read fetched every retracted picture

**Found by** a model that attacked the readers' newest fixes. It was a regression.

**How it showed.** With 100 pictures retracted, each `get` of 330 bytes fetched 51 MB on a laptop with no running node.

**Cause.** The search for copies fetched a megabyte of each retracted part, found no dated row, and remembered nothing.

**Fix.** It looks at the first 512 bytes, and keeps the verdict that a part has no dated rows.

**Test.** Its script in `testing/known/settled`.

**Cost.** Retracted parts that do have dated rows are still fetched by each process that reads bytes which it has not searched.
