//! Windows cannot copy a process.

pub enum Fork {}

pub enum Lifeline {}

impl Lifeline {
    pub fn wait(self) {}
}

pub fn fork(_work: impl FnOnce(Lifeline) -> u8) -> Option<Fork> {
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
