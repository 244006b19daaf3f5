//! Windows cannot copy a process.

#![allow(missing_docs, reason = "see unix/fork.rs")]

pub enum Fork {}

pub enum Tether {}

impl Tether {
    pub fn cut(self) {}
}

pub fn fork(_work: impl FnOnce(Tether) -> u8) -> Option<Fork> {
    None
}

impl Fork {
    pub fn try_wait(&self) -> Option<u8> {
        match *self {}
    }

    pub fn wait(self) {}
}

pub fn exit_at_once(code: u8) -> ! {
    std::process::exit(code.into())
}

pub fn close_stderr() {}
