# Mutants

Status: a record of runs

A planted bug shows that one check can fail. It says nothing of the rules that nobody thought to break. So
[cargo-mutants](https://mutants.rs) 27.1 changed `seal`, `roster` and the receipt path at 6f6bdbb, one operator or one result at a time,
and ran their own tests on each change.

| | Mutants | Did not compile | Caught | Survived | Caught by the new tests | Still survive |
|---|---|---|---|---|---|---|
| `seal` | 846 | 137 | 582 | 127 | 63 | 64 |
| `roster` | 1,046 | 167 | 691 | 188 | 118 | 70 |
| The receipt path | 198 | 22 | 115 | 61 | 45 | 16 |

The receipt path is `statement.rs`, `holder/receipts.rs`, `holder/relay.rs`, `courier/proof.rs`, `publisher/landed.rs`, and the
publisher's functions that count receipts. A test that hung counts as catching its mutant; 14 did. No mutant showed a bug in the product.

## What was measured, and what was not

Each mutant met only quick tests: those of its crate, with `unseal`'s for `seal`, and the frozen vectors for `seal` and `roster`.
Properties had 32 cases and not 256, and the roster's model had 30 histories and not 150. Even so, the run took about ten processor-hours.
The simulator and the tests of real nodes would take minutes for each mutant, and were not tried. So a survivor is a rule that its own
crate does not test, and may be caught elsewhere. Thirty-one of `seal`'s were first tried when the new tests were already there. The last
column includes a few that were not tried again, and three tests were added after it was counted.

## The gaps that mattered

- A receipt's signature could cover nothing at all, neither its batch nor its heads, and no test of `sync` failed. An answer could always pass
  for signed, and a courier's receipts could go uncounted. See `publisher/tests/receipts.rs`.
- The system's entropy could give zeroes.
- A restatement's list of machines could go unchecked, and every roster could have the same digest.
- Almost no bound was tested at its edge, among them the planned length of a batch, on which signing relies.
- Lapsed retractions, archives' addresses and the choice of whom to seal to were tested only through other crates.

## What survives

- **No difference.** In `seal`, 25 change `|` to `^` between bits that never overlap. Others change how much room a buffer reserves.
- **Printing,** the processor's features, and the locking and wiping of memory, which only a real process can show.
- **The roster's finer rules:** who owns a contested name, what a restatement carries forward, and what a record weighs. The
  search for thefts in the simulator uses these, but it was not run on the mutants. These are open gaps.
- **The relay's choice of partners,** and which seals a gateway remembers.

## To run it again

```sh
PROPTEST_CASES=32 ROSTER_HISTORIES=30 cargo mutants -p blindmesh-roster --test-package blindmesh-roster,blindmesh-vectors
```

It is not part of `scripts/test.sh`. With `--jobs`, each job built every dependency again. Copies made by `cp -a`, each run with
`--in-place --shard`, did not.
