# K89: `get -r` left a thief's data in a copy that it refused

**Who found it.** A model that turned the known limits into scripts.

**Cause.** A refused copy was left untouched and named. So a query of the folder went on reading forged rows, until somebody acted on the warning.

**Fix.** The node is asked of each copy that is not current whether it has suspect bytes, and the command moves such a copy into `.suspect/`, under a name with another ending.
We did not delete it, since it may be the last copy of honest rows, and did not write the trusted part in its place, since `get` refuses that. A copy from before the theft stays.

**Test.** The settled script, and `each_copy_with_a_thiefs_data_is_named_and_moved_aside_and_no_other_is`.
