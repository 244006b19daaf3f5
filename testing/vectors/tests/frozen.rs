//! What was saved by an earlier build must open for ever, and what was refused must stay refused.

use std::fs;

use blindmesh_vectors::{Case, KINDS, cases, folder};

fn frozen(kind: &str) -> Vec<Case> {
    serde_json::from_slice(&fs::read(folder().join(format!("{kind}.json"))).unwrap()).unwrap()
}

#[test]
fn every_vector_gets_its_verdict() {
    for (kind, judge) in KINDS {
        let cases = frozen(kind);
        assert!(!cases.is_empty());
        for case in cases {
            assert_eq!(judge.verdict(&case.given), case.verdict, "{kind}: {}", case.name);
        }
    }
}

/// An old reader must be able to open what a new producer writes.
#[test]
fn the_same_seeds_still_give_the_same_bytes() {
    for ((kind, judge), make) in KINDS.into_iter().zip(cases::MAKERS) {
        let (made, frozen) = (make().into_cases(judge), frozen(kind));
        assert_eq!(made.len(), frozen.len(), "{kind}");
        for (made, frozen) in made.iter().zip(&frozen) {
            assert!(made.given == frozen.given, "{kind}: {}", frozen.name);
        }
    }
}
