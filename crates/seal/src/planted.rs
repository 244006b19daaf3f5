//! Deliberate bugs, each of which proves that some checker can fail. No release contains them.
//!
//! `cargo test` compiles them in, even under `--release`. So the `blindmesh` program [`forbid`]s them,
//! and the tests run `blindmesh-planted` where they need one.

/// The names of the bugs that are on, separated by commas.
#[cfg(feature = "planted")]
static PLANTED: std::sync::OnceLock<String> = std::sync::OnceLock::new();

/// Keeps them all off, whatever the environment says. Call it before anything else.
pub fn forbid() {
    #[cfg(feature = "planted")]
    PLANTED.get_or_init(String::new);
}

/// Whether `BLINDMESH_PLANT`, a comma-separated list, names this bug.
#[cfg(feature = "planted")]
pub fn active(name: &str) -> bool {
    let planted = PLANTED.get_or_init(|| std::env::var("BLINDMESH_PLANT").unwrap_or_default());
    planted.split(',').any(|planted| planted == name)
}

/// Always false: this build has no planted bugs.
#[cfg(not(feature = "planted"))]
#[inline(always)]
pub fn active(_name: &str) -> bool {
    false
}

/// Writes a secret to the node's log, if this bug is planted.
pub(crate) fn log_secret(name: &str, secret: &[u8]) {
    if active(name) {
        let _ = std::io::Write::write_all(&mut std::io::stderr(), secret);
    }
}
