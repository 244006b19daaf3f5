//! What the settings say of a file, by its name.

use blindmesh_node::Pattern;

/// The patterns of each setting.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Files that stay listed when another takes their name.
    pub logs: Vec<Pattern>,
    /// Files that become earlier versions. A name that is among the `logs` too is a log.
    pub overwritten: Vec<Pattern>,
    /// Files, and whole folders, that are neither saved nor deleted.
    pub ignored: Vec<Pattern>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Log,
    Overwritten,
}

impl Policy {
    pub(super) fn ignores(&self, name: &str) -> bool {
        self.ignored.iter().any(|pattern| pattern.covers(name))
    }

    /// Whether a name that is ignored may be so only because a comma was taken to part two patterns.
    pub(super) fn may_not_mean_to_ignore(&self, name: &str) -> bool {
        self.ignored.iter().all(|pattern| !pattern.covers(name) || pattern.may_not_mean(name))
    }

    pub(super) fn is_overwritten(&self, name: &str) -> bool {
        self.kind_of(name) == Some(Kind::Overwritten)
    }

    pub(super) fn kind_of(&self, name: &str) -> Option<Kind> {
        let kinds = [(&self.logs, Kind::Log), (&self.overwritten, Kind::Overwritten)];
        kinds
            .into_iter()
            .find(|(patterns, _)| patterns.iter().any(|it| it.covers(name)))
            .map(|(_, kind)| kind)
    }
}
