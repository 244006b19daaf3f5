# H85: a removal's plan listed a `settle` as a retraction with no name

**How it showed.** A tester of the operator's tools removed an admin who had settled a conflict. The plan said that an object would be read by name again, and gave an id that no listing has.

**Cause.** The roster has a `settle` as the retraction of an id that is derived from the version's. So it has the retraction of a whole growing file, and of one machine's listing.

**Fix.** The plan says what an id with no name may be. To name the version it would have to hash every id in the catalog, and a thief could so delay its own removal with one made-up id.
After the removal, a read of the name gives the version's id in its warning.

**Test.** `the_plan_says_that_a_retraction_with_no_name_may_be_a_settling` failed without the fix.

**Cost.** None.
