//! Getting each message delivered, in order, however often the target fails or this node restarts.
//!
//! Only a message that the target refuses is overtaken. If it is taken later, another puts right whatever it says that is
//! no longer so.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use blindmesh_node::{Fault, Node};
use blindmesh_wait::Backoff;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::message::Message;
use super::news::{Certainty, Debouncer, News, Standing};
use super::target::{DeliveryError, Target};
use super::{saved, unix_now};
use crate::words::count;

const FILE: &str = "messages.json";
const RETRIES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(300));
/// While this many wait, no more are written. The next one then has all that has changed since.
const MAX_WAITING: usize = 100;

/// How a person is told.
#[derive(Clone)]
pub struct Notify {
    /// Where messages go.
    pub target: Target,
    /// How long an alert must stay as it is before it is told.
    pub after: Duration,
    /// The `HOST:PORT` of a SOCKS5 proxy through which to reach a webhook.
    pub proxy: Option<String>,
}

/// It writes messages and delivers them side by side, so that a target which hangs hides no alert.
pub struct Notifier {
    node: Node,
    notify: Notify,
    messages: Mutex<Messages>,
    written: tokio::sync::Notify,
}

/// The present round of attempts.
struct Round {
    /// How many of the first messages the target has refused.
    refused: usize,
    retry_at: Instant,
    backoff: Backoff,
}

/// One file has both, so an alert counts as told exactly when its message is sure to be sent.
#[derive(Default, Serialize, Deserialize)]
struct Messages {
    told: Standing,
    waiting: VecDeque<Message>,
    /// How many of the first that wait have been overtaken.
    #[serde(default)]
    overtaken: usize,
    #[serde(skip)]
    is_unsaved: bool,
}

impl Messages {
    fn on_delivered(&mut self, index: usize, node: &str) {
        let Some(message) = self.waiting.remove(index) else { return };
        self.is_unsaved = true;
        let is_late = index < self.overtaken;
        self.overtaken = if is_late { self.overtaken - 1 } else { index };
        let correction = self.told.correct(message.news());
        if is_late && correction != News::default() {
            self.waiting.push_back(Message::of(correction, node, unix_now()));
        }
    }
}

impl Notify {
    pub(super) async fn deliver(&self, message: &Message) -> Result<(), DeliveryError> {
        self.target.deliver(message, self.proxy.as_deref()).await
    }
}

impl Notifier {
    pub async fn open(node: &Node, notify: Notify) -> Self {
        let messages = Mutex::new(saved::load(node, FILE).await);
        Self { node: node.clone(), notify, messages, written: Default::default() }
    }

    /// Writes a message if there is news.
    pub async fn write(&self, debouncer: &mut Debouncer, mut standing: Standing, certainty: Certainty) {
        let mut messages = self.messages.lock().await;
        if certainty == Certainty::MayLackSome {
            standing.keep_unsure(&messages.told);
        }
        if messages.waiting.len() < MAX_WAITING {
            let news = debouncer.take(&standing, &mut messages.told, self.notify.after, Instant::now());
            if news != News::default() {
                messages.waiting.push_back(Message::of(news, self.node.name(), unix_now()));
                messages.is_unsaved = true;
            }
        }
        self.save(&mut messages).await;
        self.written.notify_one();
    }

    /// Delivers those that wait, after each call of [`write`](Self::write). It never returns.
    pub async fn deliver(&self) {
        let mut round = Round { refused: 0, retry_at: Instant::now(), backoff: RETRIES };
        loop {
            self.written.notified().await;
            while !self.messages.lock().await.waiting.is_empty() && Instant::now() >= round.retry_at {
                // A stop between a delivery and the note of it would cause a repeat.
                self.node.unbroken(self.deliver_next(&mut round)).await;
            }
        }
    }

    async fn deliver_next(&self, round: &mut Round) {
        let next = self.messages.lock().await.waiting.get(round.refused).cloned();
        let Some(message) = next else { return round.retry_later() };
        let outcome = self.notify.deliver(&message).await;
        let mut messages = self.messages.lock().await;
        match outcome {
            Ok(()) => {
                tracing::info!(id = message.id, title = message.title, "sent a message");
                messages.on_delivered(round.refused, self.node.name());
                round.backoff.reset();
                self.save(&mut messages).await;
                if round.refused == 0 {
                    self.node.alerts().clear(Fault::NotifyFailed);
                }
            }
            Err(error) => {
                let waiting = count(messages.waiting.len() as u64, "message");
                self.node.alerts().raise(Fault::NotifyFailed, format!("{error} ({waiting} waiting)"));
                if error.may_be_of_one_message() {
                    round.refused += 1;
                } else {
                    round.retry_later();
                }
            }
        }
    }

    async fn save(&self, messages: &mut Messages) {
        if messages.is_unsaved {
            messages.is_unsaved = !saved::save_or_alert(&self.node, FILE, messages).await;
        }
    }
}

impl Round {
    fn retry_later(&mut self) {
        (self.refused, self.retry_at) = (0, Instant::now() + self.backoff.fail());
    }
}
