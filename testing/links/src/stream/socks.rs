//! The server's half of SOCKS5 (RFC 1928): no authentication, and `CONNECT` only.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const NO_ACCEPTABLE_METHOD: u8 = 0xff;
const CONNECT: u8 = 1;
const IPV4: u8 = 1;
const NAME: u8 = 3;
const IPV6: u8 = 4;

/// The answer to a request.
#[derive(Clone, Copy)]
pub(super) enum Reply {
    Connected = 0,
    Unreachable = 4,
    Refused = 5,
    Unsupported = 7,
}

/// Greets a client, and returns the address that it wants.
pub(super) async fn read_request(client: &mut TcpStream) -> io::Result<SocketAddr> {
    let version = client.read_u8().await?;
    if version != VERSION || !read_counted(client).await?.contains(&NO_AUTHENTICATION) {
        client.write_all(&[VERSION, NO_ACCEPTABLE_METHOD]).await?;
        return Err(ErrorKind::Unsupported.into());
    }
    client.write_all(&[VERSION, NO_AUTHENTICATION]).await?;

    let target = match read_array(client).await? {
        [VERSION, CONNECT, _, IPV4] => Ok((read_array::<4>(client).await?, client.read_u16().await?).into()),
        [VERSION, CONNECT, _, IPV6] => Ok((read_array::<16>(client).await?, client.read_u16().await?).into()),
        [VERSION, CONNECT, _, NAME] => resolve(&read_counted(client).await?, client.read_u16().await?).await,
        _ => Err(Reply::Unsupported),
    };
    match target {
        Ok(address) => Ok(address),
        Err(failure) => reply(client, failure).await.and(Err(ErrorKind::InvalidInput.into())),
    }
}

pub(super) async fn reply(client: &mut TcpStream, reply: Reply) -> io::Result<()> {
    client.write_all(&[VERSION, reply as u8, 0, IPV4, 0, 0, 0, 0, 0, 0]).await
}

async fn resolve(name: &[u8], port: u16) -> Result<SocketAddr, Reply> {
    let found = tokio::net::lookup_host((&*String::from_utf8_lossy(name), port)).await.map(Vec::from_iter);
    found.ok().and_then(|all| all.into_iter().min_by_key(SocketAddr::is_ipv6)).ok_or(Reply::Unreachable)
}

async fn read_array<const N: usize>(client: &mut TcpStream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    client.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn read_counted(client: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut bytes).await?;
    Ok(bytes)
}
