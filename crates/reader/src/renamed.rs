//! A file whose new name came with rows that an admin has since retracted.
//!
//! A gateway tells of a new name by an empty part, unless it has rows to save just then. To retract those rows must not
//! take back the name too. So the file's last rows that are shown stand where the retracted ones did.

use blindmesh_seal::{Marks, Part};

use crate::Result;
use crate::catalog::{Object, Snapshot};
use crate::layout::joints_of;
use crate::visibility::Visibility;

/// The earliest retracted part of each file, when it is shown one name's objects from the latest back.
#[derive(Default)]
pub(crate) struct Renamings(Vec<Object>);

impl Renamings {
    pub fn note(&mut self, object: &Object, visibility: &Visibility) {
        if visibility.is_retracted(object)
            && object.file_id().is_some_and(|file| !visibility.roster.is_retracted(&file))
            && visibility.counts(object)
            && !visibility.is_suspect(object)
        {
            self.0.retain(|it| it.file_id() != object.file_id());
            self.0.push(object.clone());
        }
    }

    /// What stands in for the latest of them that is wanted.
    pub fn find(
        &self,
        snapshot: &Snapshot,
        visibility: &Visibility,
        is_wanted: impl Fn(&Object) -> bool,
    ) -> Result<Option<Object>> {
        for part in &self.0 {
            if let Some(found) = stand_in(part, snapshot, visibility)?.filter(&is_wanted) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

/// An empty part, with the name and place of a retracted one that gave its file that name, and the id and end of the last
/// rows before it that are shown.
fn stand_in(retracted: &Object, snapshot: &Snapshot, visibility: &Visibility) -> Result<Option<Object>> {
    let Some(mut next) = retracted.details.part.filter(|it| it.offset > 0 && retracted.details.size > 0)
    else {
        return Ok(None);
    };
    let (mut rows, mut had_other_name) = (None, false);
    snapshot.parts_backwards(retracted, |it| {
        let Some(part) = it.details.part else { return false };
        let is_before = it.part_end() == Some(next.offset)
            && next.marks.zip(part.marks).is_none_or(|(next, part)| next.before == part.after);
        if !is_before || !visibility.counts(&it) || visibility.is_suspect(&it) {
            return true;
        }
        // A file that was renamed back has earlier rows under this name, which another file may have had since.
        had_other_name |= it.key.name != retracted.key.name;
        if !had_other_name {
            return false;
        }
        if it.details.size > 0 && !visibility.is_retracted(&it) {
            rows = Some(it);
        } else {
            next = part;
        }
        rows.is_none()
    })?;
    let Some(rows) = rows else { return Ok(None) };
    let marks =
        joints_of(&rows).map(|it| Marks { before: it.end.1, after: it.end.1, follows_unmarked: false });
    let mut found = Object { details: rows.details, ..retracted.clone() };
    found.details.part =
        found.details.part.map(|it| Part { offset: next.offset, marks, takeover: None, ..it });
    (found.key.id, found.details.size) = (rows.key.id, 0);
    Ok(Some(found))
}
