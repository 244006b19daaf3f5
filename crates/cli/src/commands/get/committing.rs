//! The thread that commits staged copies while more are received. It takes all that have gathered since its last sync.

use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::Scope;

use anyhow::Result;
use blindmesh_platform::process::{file_limit, raise_file_limit};

use super::folder::Heading;
use crate::destination::{Destination, Staged, Written, folded};

/// Each is an open file, and as many again may be in the thread's hands.
const MOST_WAITING: u64 = 2048;

pub struct Committer {
    staged: SyncSender<Staged>,
    outcomes: Receiver<Result<Written>>,
    /// Those whose outcomes have not been taken, in order, and their names without case.
    pending: VecDeque<Heading>,
    names: BTreeSet<String>,
}

impl Committer {
    pub fn start<'scope>(scope: &'scope Scope<'scope, '_>, destination: &'scope Destination<'_>) -> Self {
        raise_file_limit();
        let most = (file_limit() / 4).min(MOST_WAITING) as usize;
        let ((staged, waiting), (done, outcomes)) = (mpsc::sync_channel(most), mpsc::channel());
        scope.spawn(move || {
            while let Ok(first) = waiting.recv() {
                let all = [first].into_iter().chain(waiting.try_iter().take(most)).collect();
                destination.commit(all).into_iter().for_each(|it| _ = done.send(it));
            }
        });
        Self { staged, outcomes, pending: VecDeque::new(), names: BTreeSet::new() }
    }

    /// Whether this name's place may depend on a file that is not there yet.
    pub fn is_in_the_way_of(&self, name: &str) -> bool {
        let name = folded(name);
        name.match_indices('/').map(|(at, _)| &name[..at]).chain([&*name]).any(|it| self.names.contains(it))
    }

    pub fn add(&mut self, heading: Heading, staged: Staged) {
        self.names.insert(folded(&heading.name));
        self.pending.push_back(heading);
        self.staged.send(staged).expect("the thread lasts as long as this");
    }

    /// The next outcome, if there is one by now, or if it `waits` and any is to come.
    pub fn next(&mut self, waits: bool) -> Option<(Heading, Result<Written>)> {
        self.pending.front()?;
        let outcome = if waits { self.outcomes.recv().ok() } else { self.outcomes.try_recv().ok() }?;
        let heading = self.pending.pop_front()?;
        self.names.remove(&folded(&heading.name));
        Some((heading, outcome))
    }
}
