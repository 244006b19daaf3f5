//! The count of a proved program's starts that came to nothing. A trial cannot try all that a program does, so this is
//! how the launcher learns that one no longer stays up for long enough to fetch its own fix.

use std::fs;
use std::path::PathBuf;

use crate::Dir;

const FIRST_STANDBY: u32 = 4;
/// Each standby costs a call, so they grow rarer. Under systemd, this many starts take about three quarters of an hour.
const RAREST_STANDBY: u32 = 512;

const FAILED: &[u8] = b"failed";

/// If it is dropped, the program has ended by itself, and no later boot excuses this start.
#[must_use = "it is held for as long as the program runs"]
pub struct UnendedStart(PathBuf);

impl Drop for UnendedStart {
    fn drop(&mut self) {
        fs::write(&self.0, FAILED).ok();
    }
}

impl Dir {
    /// Counts a start, and says whether the installed program is to stand by in its place.
    ///
    /// A count that is lost only puts that off, so nothing is synced.
    pub fn count_start(&self) -> bool {
        let path = self.path().join("starts");
        let before = fs::read(&path).ok().and_then(|it| it.try_into().ok()).map_or(0, u32::from_le_bytes);
        let count = before.wrapping_add(1);
        // If it stayed as it is, every start might be a standby.
        fs::write(path, count.to_le_bytes()).is_ok() && is_standby(count)
    }

    /// For a proved program, as it starts. Unless the last start was in this `boot`, or is known to have failed, the power
    /// has ended that, and the count begins again. The program does this, since its launcher may be an older one.
    pub fn excuse_power_cut(&self, boot: &str) -> UnendedStart {
        let note = self.path().join("boot");
        if !fs::read(&note).is_ok_and(|last| last == boot.as_bytes() || last == FAILED) {
            fs::write(self.path().join("starts"), 1_u32.to_le_bytes()).ok();
        }
        fs::write(&note, boot).ok();
        UnendedStart(note)
    }

    /// The program has stayed up, or has been told to stop.
    pub fn forget_starts(&self) {
        fs::remove_file(self.path().join("starts")).ok();
    }
}

fn is_standby(count: u32) -> bool {
    count >= FIRST_STANDBY && (count.is_power_of_two() || count.is_multiple_of(RAREST_STANDBY))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standbys_grow_rarer_but_never_end_and_a_good_start_begins_the_count_again() {
        let folder = tempfile::tempdir().unwrap();
        let dir = Dir::of(folder.path());
        assert!(!(0..9).any(|_| dir.count_start()), "a count that cannot be kept calls for none");
        dir.create().unwrap();
        let standbys = |starts| Vec::from_iter((1..=starts).filter(|_| dir.count_start()));
        assert_eq!(standbys(1600), [4, 8, 16, 32, 64, 128, 256, 512, 1024, 1536]);
        dir.forget_starts();
        assert_eq!(standbys(5), [4]);
    }

    #[test]
    fn only_starts_that_the_power_has_ended_are_excused() {
        let first_standby = |boot: fn(u32) -> u32, end: fn(UnendedStart)| {
            let folder = tempfile::tempdir().unwrap();
            let dir = Dir::of(folder.path());
            dir.create().unwrap();
            (1..20).find(|&start| {
                let is_standby = dir.count_start();
                end(dir.excuse_power_cut(&boot(start).to_string()));
                is_standby
            })
        };
        assert_eq!(first_standby(|start| start, std::mem::forget), None, "power cuts");
        assert_eq!(first_standby(|_| 1, std::mem::forget), Some(4), "kills");
        assert_eq!(first_standby(|start| start, drop), Some(4), "an error at each boot");
    }
}
