//! The command's end of its conversation with the node.

use std::ops::Range;

use anyhow::{Result, ensure};
use blindmesh_table::{Listing, Mesh, Piece, Version};
use indicatif::ProgressBar;

use super::serve::{Ask, PAGE_FILES, Reply};
use crate::local::{Failure, Receiver, Sender, cut};
use crate::output;

/// The node, for the length of one call.
pub struct Remote {
    pub asks: Sender,
    pub replies: Receiver<Reply>,
    pub shows_progress: bool,
    pub is_of_a_period: bool,
}

impl Remote {
    /// The next listing if there can be one, what must be said of it, and why it is not whole.
    pub fn listing(&mut self) -> Result<(Option<Listing>, Vec<String>, Option<String>)> {
        let mut files = Vec::new();
        loop {
            match self.replies.expect()? {
                Reply::Page(page) => files.extend(page),
                Reply::Listed { is_listed, backlogged, with_losses, unsure, warnings, refusal } => {
                    let is_of_a_period = self.is_of_a_period;
                    return Ok((
                        is_listed.then_some(Listing {
                            files,
                            backlogged,
                            with_losses,
                            unsure,
                            is_of_a_period,
                        }),
                        warnings,
                        refusal,
                    ));
                }
                Reply::GoOn(_) => anyhow::bail!("the node answered what was not asked"),
            }
        }
    }

    pub fn ask(&mut self, ask: &Ask) -> Result<()> {
        self.asks.message(ask).and_then(|()| self.asks.flush()).map_err(cut)
    }
}

impl Mesh for Remote {
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>> {
        let mut all = Vec::new();
        for page in asked.chunks(PAGE_FILES) {
            self.ask(&Ask::GoOn(page.to_vec()))?;
            let Reply::GoOn(answers) = self.replies.expect()? else { break };
            all.extend(answers);
        }
        ensure!(all.len() == asked.len(), "the node answered what was not asked");
        Ok(all)
    }

    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()> {
        let total_bytes = wanted.iter().flat_map(|it| &it.1).map(|it| it.end - it.start).sum();
        let bar = if self.shows_progress {
            output::byte_bar("Reading", Some(total_bytes))
        } else {
            ProgressBar::hidden()
        };
        for page in wanted.chunks(PAGE_FILES) {
            self.ask(&Ask::Read(page.to_vec()))?;
            let mut left = page.len();
            while left > 0 {
                let outcome = match self.replies.data() {
                    Ok(Some(bytes)) => {
                        bar.inc(bytes.len() as u64);
                        take(Piece::Bytes(bytes));
                        continue;
                    }
                    Ok(None) => Ok(()),
                    Err(error) => Err(error.downcast::<Failure>()?.message.replace('\n', " ")),
                };
                take(Piece::End(outcome));
                left -= 1;
            }
        }
        Ok(())
    }
}
