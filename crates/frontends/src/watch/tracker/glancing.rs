//! Between two scans: keeping the rows that the kernel says have come, since their log may be truncated before the next.
//!
//! Nothing is saved or decided here, so the card and the radio see the same parts as without it.

use std::io;

use super::Tracker;
use crate::watch::kept::Ending;
use crate::watch::piece::MAX_PART_BYTES;
use crate::watch::records::Shape;
use crate::watch::source::Source;

impl Tracker {
    /// Keeps what each open log has gained since the last scan.
    pub fn glance(&mut self) {
        let logs = self.handles.iter().filter(|(_, it)| it.is_of_a_log);
        for (number, name, file) in
            Vec::from_iter(logs.map(|(at, it)| (at, it.name.clone(), it.file.clone())))
        {
            // The next scan meets the same error, and reports it.
            let _ = self.glance_at(number, &name, &file);
        }
    }

    fn glance_at(&mut self, number: u64, name: &str, file: &Source) -> io::Result<()> {
        let (Some(cursor), len) = (self.cursors.get(number), file.stat()?.len) else { return Ok(()) };
        let kept = self.remnants.get(number).filter(|it| it.from == cursor.saved);
        let seen = kept.map_or(cursor.saved, |it| it.to);
        let has_gained = len > cursor.stamp.len.max(seen.len) && len - cursor.saved.len <= MAX_PART_BYTES;
        // What is kept of a log that has been begun again is all that is left of it.
        if !has_gained || !cursor.is_announced || !seen.matches_end(file)? {
            return Ok(());
        }
        let end = match cursor.rows() {
            Some(_) => Shape::of(file, len)?.end_of_lines(file, seen.len, len)?,
            None => cursor.has_grown.then_some(len),
        };
        let Some(end) = end.filter(|&end| end > seen.len) else { return Ok(()) };
        self.remnants.keep((number, name), file, (cursor.saved, end), || Ok(Ending::Ended))
    }
}
