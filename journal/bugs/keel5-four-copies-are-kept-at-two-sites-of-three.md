# keel5: four copies are kept at two sites of three

**Who found it.** The model tester `keel`, at `2e17df333`.

**How it showed.** With `copies 4` and nine healthy archives at three sites, about one station in seven had no copy at the third site (Q244).

**Cause.** A site could have a third of the places, rounded up. Of four that is two, which allows two and two.

**Fix.** Three places are kept for different sites, as three are for seasoned archives (`shares/line.rs`). No other number of copies allowed two sites, so the keepers of other meshes stay as they are.

**Cost.** In a mesh with `copies 4`, the stations that were at two sites get one new keeper at the upgrade. It takes their new data. Their history has its four copies, and stays where it is.

**Tests.** `testing/known/settled/keel5_four_copies_are_kept_at_two_sites_of_three.py`, and `four_copies_are_kept_at_three_sites_if_there_are_three_and_evenly_at_two` in `shares/tests.rs`.
