//! Having the watcher look at its folders now, so that a `sync` sends what the logger has written until then.
//!
//! Requests are numbered, and the answer to one is an answer to all before it. So any number of them take no room.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// How a look ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Looked {
    /// This machine watches no folder.
    #[default]
    NoFolder,
    /// It does when its node runs, and this is only a stand-in.
    NotRunning,
    /// All is saved that the rules for watched files allow.
    Saved {
        /// How many files have a last row that has not ended.
        unended: u64,
        /// How many others are still being written.
        changing: u64,
        /// Which folder or card is not there, if any.
        absent: Option<String>,
    },
    /// Something may be unsaved, for this reason.
    Failed(String),
}

/// The way from a `sync` to the watcher, and back.
#[derive(Default)]
pub struct Looks {
    has_watcher: AtomicBool,
    /// The number of the last request.
    asked: watch::Sender<u64>,
    /// That of the last which is known to take several rounds.
    prolonged: watch::Sender<u64>,
    /// That of the last which has been answered, and the answer.
    ended: watch::Sender<(u64, Looked)>,
}

/// A look that began after it was asked for. It goes on if this is dropped.
pub struct Look<'a> {
    looks: &'a Looks,
    number: u64,
}

impl Looks {
    /// Asks for a look. With no watcher, it has ended already.
    pub fn ask(&self) -> Look<'_> {
        if self.has_watcher.load(Relaxed) {
            self.asked.send_modify(|number| *number += 1);
        }
        Look { looks: self, number: self.last_asked() }
    }

    /// Has every request wait for the node's one watcher. Call it before any command is served.
    pub fn expect_watcher(&self) {
        self.has_watcher.store(true, Relaxed);
    }

    /// Has every request told that there are folders, and no watcher.
    pub fn lack_watcher(&self) {
        self.ended.send_replace((0, Looked::NotRunning));
    }

    /// The number of the last request, or zero.
    pub fn last_asked(&self) -> u64 {
        *self.asked.borrow()
    }

    /// Waits for a later request than this, and gives its number.
    pub async fn asked_after(&self, number: u64) -> u64 {
        self.asked.subscribe().wait_for(|&asked| asked > number).await.map_or(number, |asked| *asked)
    }

    /// Waits until some request has no answer.
    pub async fn wanted(&self) {
        let ended = self.ended.borrow().0;
        self.asked_after(ended).await;
    }

    /// Says that the requests up to this one take a further round.
    pub fn prolong(&self, number: u64) {
        self.prolonged.send_replace(number);
    }

    /// Answers the requests up to this one, unless they have an answer.
    pub fn end(&self, number: u64, looked: Looked) {
        self.ended.send_if_modified(|ended| {
            let is_news = number > ended.0;
            if is_news {
                *ended = (number, looked);
            }
            is_news
        });
    }
}

impl Look<'_> {
    /// Returns if the look turns out to take several rounds.
    pub async fn prolonged(&self) {
        self.looks.prolonged.subscribe().wait_for(|&number| number >= self.number).await.ok();
    }

    /// Waits for its end.
    pub async fn ended(&self) -> Looked {
        let mut ended = self.looks.ended.subscribe();
        let answer = ended.wait_for(|(number, _)| *number >= self.number).await;
        answer.expect("the sender is borrowed").1.clone()
    }
}
