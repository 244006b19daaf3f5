# user7: a pattern with braces in a setting matched nothing

**How it showed.** A model that tested as a new data manager found it. `hold-back = ["*.{mp4,avi}"]` started with no word, and the video went by radio.

**Cause.** Settings had another matcher than reads.

**Fix.** Settings and orders use the matcher of reads. In a setting, a backslash parts folders, and `"*.mp4, *.avi"` is two patterns. A guest's patterns of stations keep their own grammar, which the roster's format fixes, and which refuses braces.

**Cost.** A node with a brace that is never closed does not start until that is mended.

**Test.** `a_setting_that_cannot_work_is_refused_and_utf_16_is_read`, and `a_setting_takes_the_patterns_that_a_listing_does_and_those_that_people_type`.
