//! Getting each message delivered, in order, however often the target fails or this node restarts.
//!
//! Only a message that the target refuses is overtaken. If it is taken later, another puts right whatever it says that is
//! no longer so.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use blindmesh_node::{Fault, Node};
use serde::{Deserialize, Serialize};

use super::message::Message;
use super::news::{Certainty, Debouncer, News, Standing};
use super::target::{DeliveryError, Target};
use super::{saved, unix_now};
use crate::words::count;

const FILE: &str = "messages.json";
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(300);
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

pub struct Notifier {
    node: Node,
    notify: Notify,
    debouncer: Debouncer,
    messages: Messages,
    is_saved: bool,
    /// How many of the first messages the target has refused in this round of attempts.
    refused: usize,
    retry_at: Instant,
    retry_after: Duration,
}

/// One file has both, so an alert counts as told exactly when its message is sure to be sent.
#[derive(Default, Serialize, Deserialize)]
struct Messages {
    told: Standing,
    waiting: VecDeque<Message>,
    /// How many of the first that wait have been overtaken.
    #[serde(default)]
    overtaken: usize,
}

impl Messages {
    fn on_delivered(&mut self, index: usize, node: &str) {
        let Some(message) = self.waiting.remove(index) else { return };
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
        Self {
            node: node.clone(),
            notify,
            debouncer: Debouncer::default(),
            messages: saved::load(node, FILE).await,
            is_saved: true,
            refused: 0,
            retry_at: Instant::now(),
            retry_after: FIRST_RETRY,
        }
    }

    /// Writes a message if there is news, and delivers those that wait.
    pub async fn step(&mut self, standing: Standing, certainty: Certainty) {
        if self.messages.waiting.len() < MAX_WAITING {
            self.write(standing, certainty);
        }
        self.save().await;
        while !self.messages.waiting.is_empty() && Instant::now() >= self.retry_at {
            // A stop between a delivery and the note of it would cause a repeat.
            self.node.clone().unbroken(self.deliver_next()).await;
        }
    }

    fn write(&mut self, mut standing: Standing, certainty: Certainty) {
        if certainty == Certainty::MayLackSome {
            standing.keep_unsure(&self.messages.told);
        }
        let news = self.debouncer.take(&standing, &mut self.messages.told, self.notify.after, Instant::now());
        if news != News::default() {
            self.messages.waiting.push_back(Message::of(news, self.node.name(), unix_now()));
            self.is_saved = false;
        }
    }

    async fn deliver_next(&mut self) {
        let Some(message) = self.messages.waiting.get(self.refused) else { return self.retry_later() };
        match self.notify.deliver(message).await {
            Ok(()) => {
                tracing::info!(id = message.id, title = message.title, "sent a message");
                self.messages.on_delivered(self.refused, self.node.name());
                (self.is_saved, self.retry_after) = (false, FIRST_RETRY);
                self.save().await;
                if self.refused == 0 {
                    self.node.alerts().clear(Fault::NotifyFailed);
                }
            }
            Err(error) => {
                let waiting = count(self.messages.waiting.len() as u64, "message");
                self.node.alerts().raise(Fault::NotifyFailed, format!("{error} ({waiting} waiting)"));
                if error.may_be_of_one_message() {
                    self.refused += 1;
                } else {
                    self.retry_later();
                }
            }
        }
    }

    fn retry_later(&mut self) {
        (self.refused, self.retry_at) = (0, Instant::now() + self.retry_after);
        self.retry_after = (self.retry_after * 2).min(LONGEST_RETRY);
    }

    async fn save(&mut self) {
        if !self.is_saved {
            self.is_saved = saved::save_or_alert(&self.node, FILE, &self.messages).await;
        }
    }
}
