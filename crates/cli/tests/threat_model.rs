//! The threat model claims nothing that no test tries.

use std::fs;
use std::path::Path;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn threat_model() -> String {
    fs::read_to_string(Path::new(ROOT).join("docs/THREAT_MODEL.md")).unwrap()
}

/// A test's name is the only thing in backticks that has five words or more, joined by underscores.
fn tests_named_in(text: &str) -> impl Iterator<Item = &str> {
    text.split('`').skip(1).step_by(2).filter(|code| code.matches('_').count() >= 4 && !code.contains(' '))
}

#[test]
fn every_sentence_that_says_cannot_names_its_test() {
    let text = threat_model().replace(".**", ".").replace('\n', " ");
    for sentence in text.split(". ").filter(|sentence| sentence.contains("cannot")) {
        assert!(tests_named_in(sentence).next().is_some(), "no test is named for: {sentence}");
    }
}

#[test]
fn every_test_that_is_named_exists() {
    let files = ["crates", "testing"].into_iter().flat_map(|folder| {
        let entries = walkdir::WalkDir::new(Path::new(ROOT).join(folder)).into_iter();
        entries.filter_entry(|entry| entry.file_name() != "target").flatten()
    });
    let sources = files.filter(|file| {
        file.path().extension().is_some_and(|extension| extension == "rs" || extension == "py")
    });
    let code: String = sources.map(|file| fs::read_to_string(file.path()).unwrap()).collect();
    for test in tests_named_in(&threat_model()) {
        // The tests of S3 clients are in Python.
        let is_defined = ["fn", "def"].iter().any(|keyword| code.contains(&format!("{keyword} {test}(")));
        assert!(is_defined, "there is no test called {test}");
    }
}
