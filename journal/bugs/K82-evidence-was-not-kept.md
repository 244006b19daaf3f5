# K82: breaches were closed by a cause that only fits

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** An object that was listed twice, a failed `sync`, a slow `status`, a silent `verify` and damage after a power cut were each put down to a bug that nobody had seen in that run.

**Cause.** The recordings deleted every folder before they judged the record.

**Fix.** Both stop the machines, judge, and pack every machine's folder beside the record if the run has failed. The record is closed first, so a command that the recorder kills as it ends is no breach.

**What stays.** The old runs' folders are gone, so those five causes stay unproved. The lab, and the tests in Rust, still delete theirs.
