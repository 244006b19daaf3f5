# wire14: a key with a carriage return was listed as another

**How it showed.** A model that tested the connectors found it. pyarrow got 404 for a listed key.

**Cause.** XML reads a bare carriage return as a line feed.

**Fix.** It is written as `&#13;`.

**Test.** `a_key_with_a_carriage_return_is_listed_as_it_is`.
