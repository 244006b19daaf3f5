# The format was read by someone who had not seen the code

Status: a record of runs

**The problem.** The trust must be able to read its data in thirty years. Vectors made by the program show only that
it agrees with itself. So `tools/reader/` was written from FORMAT.md alone, and run before the Rust was opened.

**What happened.** Every vector, the frozen archive and a fresh one passed at the first run: nothing on the page was
wrong. But the reader had guessed, or leaned on a library, where the page was silent. Each is now on the page:

| | The guess |
|---|---|
| Which X-Wing | The page named it, and it had several drafts. The combiner is now given, and was checked by hand against a vector. |
| Points of small order, and the word list | Both had to be known from elsewhere. |
| Which reason, when two apply | Fields are checked as they are read; hashes and signatures last. |
| A reader seal that is partial, empty, or for another analyst | `truncated`; present; `no-seal`. |
| In which set a grant is "authorised" | The whole roster. Read the other way, a thief's admissions would stand. |
| A founding with parents, a record with none | **Guessed wrong**, and no vector has either. Both are `malformed`. |
| Bad consent, CBOR types, what a record's signature covers | As one would expect. |
| The way back from a tip | It must end at the tip's `end`, stay with one producer, and may cross batches without bodies. |
| The latest version has rotted | Say so, and never give an older one. |
| Twins that differ; several rosters | Any trusted one that opens; the union. |
| `a` beside `a/b` | Both are legal names. The reader writes the first as `a~` and the start of its id. |

The reader keeps its list of objects in memory, because it is there to be read. `blindmesh recover read` is for size.
