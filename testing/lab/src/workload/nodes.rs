//! Naming machines: `"archive-3"`, `"archive-0..9"`, or a list of those.

use std::fmt;
use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::harness::Role;

/// One machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Name {
    /// Its role.
    pub role: Role,
    /// Its number among the machines of that role.
    pub number: usize,
}

/// Some machines, each once, in order.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "OneOrMany")]
pub struct Nodes(Vec<Name>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a name, a range such as \"archive-0..9\", or a list of those")]
enum OneOrMany {
    One(String),
    Many(Vec<String>),
}

impl Name {
    /// The analyst that founds the mesh.
    pub const FOUNDER: Self = Self { role: Role::Analyst, number: 0 };

    /// `gateway-N`.
    pub fn gateway(number: usize) -> Self {
        Self { role: Role::Gateway, number }
    }
}

impl Nodes {
    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = Name> {
        self.0.iter().copied()
    }

    /// Whether `name` is one of them.
    pub fn contains(&self, name: Name) -> bool {
        self.0.binary_search(&name).is_ok()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.role, self.number)
    }
}

impl fmt::Display for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.0.chunk_by(|a, b| a.role == b.role && a.number + 1 == b.number);
        let runs = runs.map(|run| match run {
            [first, .., last] => format!("{first}..{}", last.number),
            _ => run[0].to_string(),
        });
        f.write_str(&runs.collect::<Vec<_>>().join(", "))
    }
}

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match range(&text) {
            Some((role, numbers)) if numbers.len() == 1 => {
                Ok(Self { role, number: (*numbers.start()).into() })
            }
            _ => Err(format!("{text:?} is not one machine, such as \"analyst-0\"")),
        }
    }
}

impl TryFrom<OneOrMany> for Nodes {
    type Error = String;

    fn try_from(written: OneOrMany) -> Result<Self, String> {
        let texts = match written {
            OneOrMany::One(text) => vec![text],
            OneOrMany::Many(texts) => texts,
        };
        let mut names = Vec::new();
        for text in texts {
            let (role, numbers) =
                range(&text).ok_or(format!("{text:?} is not like \"archive-3\" or \"archive-0..9\""))?;
            names.extend(numbers.map(|number| Name { role, number: number.into() }));
        }
        names.sort_unstable();
        names.dedup();
        Ok(Self(names))
    }
}

fn range(text: &str) -> Option<(Role, RangeInclusive<u16>)> {
    let (role, numbers) = text.split_once('-')?;
    let role = role.parse().ok()?;
    let (first, last) = numbers.split_once("..").unwrap_or((numbers, numbers));
    let numbers = first.parse().ok()?..=last.parse().ok()?;
    (!numbers.is_empty()).then_some((role, numbers))
}
