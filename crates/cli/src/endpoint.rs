//! An address to listen on, as a setting gives it.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::{fmt, io};

use anyhow::{Result, ensure};
use tokio::sync::oneshot;

/// A `HOST:PORT`. Every command reads the settings, so a name is looked up only once it is to be bound.
#[derive(Clone)]
pub struct Endpoint(String);

impl Endpoint {
    /// A bare port is on `ip`.
    pub fn parse(text: &str, ip: Ipv4Addr) -> Result<Self> {
        if let Ok(port) = text.trim_start_matches(':').parse::<u16>() {
            return Ok(Self(format!("{ip}:{port}")));
        }
        let is_name = |host: &str| {
            !host.is_empty() && host.chars().all(|it| it.is_alphanumeric() || "-._".contains(it))
        };
        let is_named =
            text.rsplit_once(':').is_some_and(|(host, port)| is_name(host) && port.parse::<u16>().is_ok());
        ensure!(is_named || text.parse::<SocketAddr>().is_ok(), "expected HOST:PORT");
        Ok(Self(text.to_owned()))
    }

    /// A lookup can hang, so it gets a thread that the disk does not need.
    pub async fn resolve(&self) -> io::Result<SocketAddr> {
        if let Ok(address) = self.0.parse() {
            return Ok(address);
        }
        let ((sender, found), name) = (oneshot::channel(), self.0.clone());
        std::thread::Builder::new().spawn(move || sender.send(name.to_socket_addrs()).ok())?;
        found.await.map_err(io::Error::other)??.next().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
