//! Orders and the fleet's descriptions, on real processes.

mod cards;
mod clones;
mod diagnosing;
#[allow(dead_code, unused_imports, reason = "the tests of answers use the rest")]
#[path = "../answers/field.rs"]
mod field;
mod files;
mod mishaps;
mod office;
mod scale;
mod settings;
#[allow(dead_code, unused_imports, reason = "the tests of the mesh use the rest")]
#[path = "../mesh/support.rs"]
mod support;
mod thieves;
