# H30: two power cuts pass for rot

**How it showed.** One cut tore a save after its objects, and a second tore the next. `saved_lost` stood, though nothing confirmed was harmed.

**Cause.** `find_tear` looked for the record that ends a group at the noted reach, and the first cut had taken that.

**Fix.** The last object before the noted reach marks the place as well.

**Test.** `a_second_power_cut_is_no_rot_though_the_first_took_a_commit_record` fails without the fix.

**Cost.** None.

**Attacked.** Five saves in a row were torn, by 1 to 150 bytes, before the last cut. There was no alert.
