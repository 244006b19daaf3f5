# ops12: `retract` succeeded and hid nothing

**How it showed.** A model that tested the operator's tools found it. A renamed picture stayed readable after its only version was retracted. So did a replaced gateway's log after a retraction by name.

**Cause.** A version has the id of its last part, and a renaming is an empty part. A name stood only for the new gateway's file, behind which the old one's copy had been hidden.

**Fix.** `meant.rs` finds what else is meant. An empty part's id takes the bytes of a file that never grew. For a log it is refused, since the admin may mean its last rows or all of it. A name takes each file that the listing leaves out as its start.

**Cost.** A retraction by name lists the station. If the old copy had another name, undoing takes that name or its id too.

**Test.** `the_id_of_a_renamed_picture_hides_it_and_that_of_a_renamed_log_is_refused` and `a_log_that_is_retracted_by_name_takes_the_replaced_gateways_copy_with_it`.
