# user58: codes are rewritten as numbers

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** The strings `"24E124"` and `"00E1"` become 2.4e125 and 0.

**What it breaks.** P170.

**Cause.** Every cell that Rust could parse as a float was a number, and JSON's quotes were forgotten.

**Fix.** A power needs a decimal mark or a sign, or a short form such as `1e21` or `25E3`. Digits with a leading zero stay text in a JSON string, and in a column whose first rows have a code such as `00A0`, or whose heading ends in a word such as `id`, `code` or `sensor`. Other JSON strings stay text unless the logger quotes all its numbers. Rows are still compared by their plain values, so two files that show different evidence share their rows. [The design](../rows-by-evidence.md) has the options.

**Cost.** A JSON logger that quotes some readings and not others now has those as text. In separated text, `0010` is still 10 if neither its heading nor its first 24 rows show that its column has codes, since `045` may be a bearing, and `1.10` is always 1.1.

**Tests.** `testing/known/settled/user58_codes_are_rewritten_as_numbers.py`, `testing/known/settled/user58_code_of_digits_alone_loses_its_zeros.py`, and `codes_keep_their_spelling_and_their_identity` in `crates/rows/tests/accounting.rs`.
