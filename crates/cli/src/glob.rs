//! Patterns of names. The usual crates match bytes, and so take a letter such as `í` for two.

use std::iter::Peekable;
use std::str::Chars;

use anyhow::{Context, Result, anyhow, ensure};
use regex_automata::meta::Regex;

pub struct Glob(Regex);

impl Glob {
    pub fn new(pattern: &str) -> Result<Self> {
        let compiled = translate(pattern).and_then(|regex| {
            Regex::new(&format!("(?s)^{regex}$"))
                .map_err(|_| anyhow!("a range runs backwards, or it is too long"))
        });
        compiled.map(Self).map_err(|why| anyhow!("{pattern:?} is not a valid pattern: {why}"))
    }

    pub fn is_match(&self, name: &str) -> bool {
        self.0.is_match(name)
    }
}

fn translate(pattern: &str) -> Result<String> {
    let (mut letters, mut regex, mut open_braces) = (pattern.chars().peekable(), String::new(), 0);
    let mut begins_step = true;
    while let Some(letter) = letters.next() {
        let mut ends_step = matches!(letter, '/' | '{' | ',');
        regex += &match letter {
            '*' if letters.next_if_eq(&'*').is_none() => "[^/]*".to_owned(),
            // As a step of its own, it stands for no folder too.
            '*' if begins_step && letters.next_if_eq(&'/').is_some() => {
                ends_step = true;
                "(?:.*/)?".to_owned()
            }
            '*' => ".*".to_owned(),
            '?' => "[^/]".to_owned(),
            '[' => class(&mut letters)?,
            '{' => {
                open_braces += 1;
                "(?:".to_owned()
            }
            ',' if open_braces > 0 => "|".to_owned(),
            '}' if open_braces > 0 => {
                open_braces -= 1;
                ")".to_owned()
            }
            '\\' => literal(letters.next().context("it ends with a backslash")?),
            letter => literal(letter),
        };
        begins_step = ends_step;
    }
    ensure!(open_braces == 0, "a {{ is not closed");
    Ok(regex)
}

/// What follows a `[`. A `]` that comes first, or a `-` at either end, stands for itself.
fn class(letters: &mut Peekable<Chars>) -> Result<String> {
    let not = if letters.next_if(|letter| matches!(letter, '!' | '^')).is_some() { "^" } else { "" };
    let mut members = String::new();
    loop {
        match letters.next().context("a [ is not closed")? {
            ']' if !members.is_empty() => return Ok(format!("[[{not}{members}]&&[^/]]")),
            '-' if members.ends_with('}') && letters.peek() != Some(&']') => members.push('-'),
            letter => members += &literal(letter),
        }
    }
}

fn literal(letter: char) -> String {
    format!("\\x{{{:x}}}", u32::from(letter))
}
