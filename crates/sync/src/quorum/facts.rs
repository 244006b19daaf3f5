//! The proposals and completions that a node knows, and the lists that they make live.

use blindmesh_roster::Roster;
use bytes::Bytes;

use super::Lists;
use crate::cx::Cx;

#[derive(Default)]
pub(crate) struct ListFacts;

impl ListFacts {
    pub fn live(&self, roster: &Roster) -> Lists {
        Lists::from_iter([roster.archives().map(|archive| archive.id).collect()])
    }

    /// In an order that is the same on every node.
    pub fn to_bytes(&self) -> Vec<Bytes> {
        Vec::new()
    }

    pub fn learn(&mut self, _cx: &mut Cx, _facts: &[Bytes]) {}
}
