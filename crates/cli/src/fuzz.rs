//! The fuzzer's way in to this crate's decoders. The program never calls it.

use std::cell::RefCell;
use std::io::BufReader;

use clap::{CommandFactory, FromArgMatches};
use futures_util::FutureExt;

use crate::commands;
use crate::local::{Call, Input, Receiver};
use crate::settings::{self, Settings};

/// Reads frames as one kind of call, and as its replies. Says how many were understood.
pub type Decode = fn(&[u8]) -> usize;

/// The name of every call on the local socket, and what decodes it.
pub fn calls() -> Vec<(&'static str, Decode)> {
    commands::decoders()
}

pub(crate) fn decode<C: Call>(frames: &[u8]) -> usize {
    let mut input = Input::new(frames);
    let call = matches!(input.message::<C>().now_or_never(), Some(Ok(Some(_))));
    while let Some(Ok(Some(_))) = input.data().now_or_never() {}

    let mut replies = Receiver::<C::Reply, _>::new(BufReader::with_capacity(frames.len(), frames));
    usize::from(call) + std::iter::from_fn(|| replies.next().ok()?).count()
}

/// Reads a `config.toml`, and says whether it is valid.
pub fn config(text: &str) -> bool {
    thread_local!(static PARSER: RefCell<clap::Command> = RefCell::new(Settings::command()));
    let Some(flags) = text.parse().ok().and_then(|table| settings::flags(table).ok()) else { return false };
    let flags = flags.into_iter().map(|(_, flag)| flag).filter(|flag| !may_ask_the_resolver(flag));
    let arguments = ["run".to_owned()].into_iter().chain(flags);
    let matches = PARSER.with_borrow_mut(|parser| parser.try_get_matches_from_mut(arguments));
    let settings = matches.and_then(|matches| Settings::from_arg_matches(&matches));
    settings.map(|settings| (settings.options(), settings.network(), settings.watch.options())).is_ok()
}

/// A fuzzer must not send its inventions to a name server.
fn may_ask_the_resolver(flag: &str) -> bool {
    let address = ["--listen=", "--http=", "--s3="].iter().find_map(|name| flag.strip_prefix(name));
    address.is_some_and(|it| it.rfind(':').unwrap_or(0) > 0 && it.parse::<std::net::SocketAddr>().is_err())
}
