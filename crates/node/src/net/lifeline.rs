//! A connection of the lifeline. It shares TLS and the meter with the others, and the engine never sees it.

use std::io::{self, ErrorKind};
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_upgrade::lifeline::{MOST_BYTES, Message};
use bytes::Buf;
use tokio::time::timeout;

use super::link::Link;
use super::resolver::Queue;
use super::{Caller, in_time};
use crate::driver::Driver;

/// A message is given up after this much silence, or this long in all.
const SILENCE: Duration = Duration::from_secs(45);
const TIMEOUT: Duration = Duration::from_secs(1800);

pub struct Line {
    link: Link,
    pub peer: MachineId,
}

struct Lifeline;

impl Caller for Lifeline {
    fn alpn(&self) -> Option<&'static [u8]> {
        Some(blindmesh_upgrade::lifeline::ALPN)
    }
}

impl Line {
    pub(super) fn new(link: Link, peer: MachineId) -> Self {
        Self { link, peer }
    }

    pub async fn dial(driver: &Driver, archive: MachineId, address: &str) -> io::Result<Self> {
        let (network, queue) = (driver.network().await, Queue::of(&driver.roster(), archive, address));
        let (link, peer) = in_time(network.connect(archive, address, queue, false, &Lifeline)).await?;
        Ok(Self { link, peer })
    }

    pub async fn ask(&mut self, message: &Message) -> io::Result<Message> {
        self.send(message).await?;
        self.receive(MOST_BYTES).await
    }

    pub async fn send(&mut self, message: &Message) -> io::Result<()> {
        self.link.queue(&message.to_frame())?;
        timeout(TIMEOUT, self.link.flush()).await?
    }

    pub async fn receive(&mut self, most_bytes: usize) -> io::Result<Message> {
        let receiving = async {
            loop {
                let whole =
                    Message::from_frame(&self.link.inbox, most_bytes).or(Err(ErrorKind::InvalidData))?;
                if let Some((message, length)) = whole {
                    self.link.inbox.advance(length);
                    return Ok(message);
                }
                // What we have sent may still be crossing a slow link.
                let unsent_bytes = self.link.unacknowledged_bytes();
                match timeout(SILENCE, self.link.progress(true)).await {
                    Err(_) if self.link.unacknowledged_bytes() < unsent_bytes => {}
                    received => _ = received??,
                }
            }
        };
        timeout(TIMEOUT, receiving).await?
    }
}
