//! The words of a message. They come from the table of faults and the roster alone, so none names a file.

use std::time::{Duration, SystemTime};

use blindmesh_node::Fault;
use serde::{Deserialize, Serialize};

use super::news::{Names, News};
use crate::words::{count, in_order, some_of};

/// The text spells out this many names for each alert. The JSON has them all.
const NAMED: usize = 20;

/// As a webhook gets it. docs/INTERFACE.md describes the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// The same at each attempt, so that a receiver can drop a repeat.
    pub id: String,
    node: String,
    time: String,
    pub title: String,
    pub text: String,
    began: Vec<Change>,
    ended: Vec<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Change {
    code: String,
    names: Vec<String>,
    message: String,
    cure: String,
}

impl Message {
    pub fn of(news: News, node: &str, now: u64) -> Self {
        let began: Vec<_> = news.began.into_iter().map(Change::of).collect();
        let ended: Vec<_> = news.ended.into_iter().map(Change::of).collect();
        let headlines = began.iter().map(Change::headline_of_beginning);
        let headlines: Vec<_> = headlines.chain(ended.iter().map(Change::headline_of_end)).collect();

        let beginnings = began.iter().map(|it| format!("Alert: {}{}.\n{}", it.message, it.whose(), it.cure));
        let ends = ended.iter().map(|it| format!("No longer so: {}{}.", it.message, it.whose()));
        let text = beginnings.chain(ends).collect::<Vec<_>>().join("\n\n");
        Self { began, ended, ..Self::new(node, now, &some_of(&headlines, 3), &text) }
    }

    /// What it says.
    pub fn news(&self) -> News {
        let by_code = |changes: &[Change]| {
            changes.iter().map(|it| (it.code.clone(), it.names.iter().cloned().collect())).collect()
        };
        News { began: by_code(&self.began), ended: by_code(&self.ended) }
    }

    pub fn test(node: &str, now: u64) -> Self {
        Self::new(node, now, "a test", "This is a test. Alerts, and their ends, will reach you in this way.")
    }

    fn new(node: &str, now: u64, headline: &str, text: &str) -> Self {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(now);
        let time = humantime::format_rfc3339_seconds(time).to_string();
        Self {
            id: hex::encode(rand::random::<[u8; 16]>()),
            node: node.to_owned(),
            title: format!("blindmesh: {headline}"),
            text: format!("{text}\n\nAs {node} saw it at {time}."),
            time,
            began: Vec::new(),
            ended: Vec::new(),
        }
    }
}

impl Change {
    fn of((code, names): (String, Names)) -> Self {
        let fault = |code: &str| Fault::ALL.iter().find(|fault| fault.code() == code);
        let elsewhere = code.split_once('_').filter(|(role, _)| ["gateway", "archive"].contains(role));
        let (message, cure) =
            match (fault(&code), elsewhere.and_then(|(role, code)| Some((role, fault(code)?)))) {
                (Some(own), _) => (own.cause().to_owned(), own.cure().to_owned()),
                (_, Some((role, it))) => {
                    (format!("on {role}s, {}", it.cause()), format!("On the {role}: {}", it.cure()))
                }
                // Another version of the program told of it.
                (None, None) => (code.clone(), String::new()),
            };
        let mut names = Vec::from_iter(names);
        names.sort_by(|a, b| in_order(a, b));
        Self { code, names, message, cure }
    }

    fn headline_of_beginning(&self) -> String {
        match self.stations() {
            Some(stations) => format!("no data from {stations}"),
            None => self.code.clone(),
        }
    }

    fn headline_of_end(&self) -> String {
        match self.stations() {
            Some(stations) => format!("{stations} no longer overdue"),
            None => format!("{} has ended", self.code),
        }
    }

    fn stations(&self) -> Option<String> {
        match self.names.as_slice() {
            _ if self.code != Fault::NoData.code() => None,
            [name] => Some(name.clone()),
            names => Some(count(names.len() as u64, "station")),
        }
    }

    fn whose(&self) -> String {
        if self.names.is_empty() { String::new() } else { format!(": {}", some_of(&self.names, NAMED)) }
    }
}
