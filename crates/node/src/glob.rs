//! Patterns of names. The usual crates match bytes, and so take a letter such as `í` for two.

use std::iter::Peekable;
use std::str::Chars;

use regex_automata::meta::Regex;

/// The one matcher of files' names, for reads, settings and orders.
#[derive(Clone, Debug)]
pub struct Glob(Regex);

/// Why a text is no pattern.
#[derive(Debug, thiserror::Error)]
#[error("{pattern:?} is not a valid pattern: {why}")]
pub struct BadGlob {
    pattern: String,
    why: &'static str,
}

impl Glob {
    /// `*` stays in one folder, `**` crosses folders, and `{a,b}` is a choice.
    pub fn new(pattern: &str) -> Result<Self, BadGlob> {
        let compiled = translate(pattern).and_then(|regex| {
            Regex::new(&format!("(?s)^{regex}$")).or(Err("a range runs backwards, or it is too long"))
        });
        compiled.map(Self).map_err(|why| BadGlob { pattern: pattern.to_owned(), why })
    }

    /// Whether it matches all of a name.
    pub fn is_match(&self, name: &str) -> bool {
        self.0.is_match(name)
    }
}

fn translate(pattern: &str) -> Result<String, &'static str> {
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
            '\\' => literal(letters.next().ok_or("it ends with a backslash")?),
            letter => literal(letter),
        };
        begins_step = ends_step;
    }
    if open_braces == 0 { Ok(regex) } else { Err("a { is not closed") }
}

/// What follows a `[`. A `]` that comes first, or a `-` at either end, stands for itself.
fn class(letters: &mut Peekable<Chars>) -> Result<String, &'static str> {
    let not = if letters.next_if(|letter| matches!(letter, '!' | '^')).is_some() { "^" } else { "" };
    let mut members = String::new();
    loop {
        match letters.next().ok_or("a [ is not closed")? {
            ']' if !members.is_empty() => return Ok(format!("[[{not}{members}]&&[^/]]")),
            '-' if members.ends_with('}') && letters.peek() != Some(&']') => members.push('-'),
            letter => members += &literal(letter),
        }
    }
}

fn literal(letter: char) -> String {
    format!("\\x{{{:x}}}", u32::from(letter))
}
