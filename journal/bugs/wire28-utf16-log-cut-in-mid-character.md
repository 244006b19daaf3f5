# wire28: a trimmed UTF-16 log was cut in mid-character

Status: replaced by [the four rules](../four-rules.md)

**How it showed.** A model that tested files as loggers really write them found it. The dropped rows were listed with an odd number of bytes, and no program would decode them.

**Cause.** The cut was made after the byte that ends a line, and not after its whole character.

**Fix.** It is made by the code that knows the encoding.

**Test.** `a_wide_log_that_is_trimmed_is_split_between_two_characters`.
