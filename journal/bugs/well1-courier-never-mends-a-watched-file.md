# well1: a courier never mends a watched file whose base is lost

**Who found it.** A model that attacked the fix of ford5.

**How it showed.** A base rotted on every archive. Seven later versions of the watched file went by courier. Every command exited with 0, and the file could not be read.

**Cause.** `Publisher::take_base_answer` took no answer as final, so the gateway went on making deltas from the lost base.

**Fix.** The same model then found it beside a dead archive, as well7. With every archive heard, that of [ford6](ford6-courier-tells-of-no-lost-base.md) gives the base up. With one dark, its deltas stay unconfirmed, but nothing more is built on it, and a watched file goes whole.

**Cost.** One whole file, if the base was only out of reach.

**Test.** Its script in `testing/known/settled`, which has a dark archive.
