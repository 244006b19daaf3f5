//! The client's side of SOCKS5 (RFC 1928): CONNECT, with no authentication.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const CONNECT: u8 = 1;
const SUCCEEDED: u8 = 0;
const IPV4: u8 = 1;
const DOMAIN: u8 = 3;
const IPV6: u8 = 4;

/// Has the proxy at the other end of `stream` connect it to `target`. The proxy resolves names.
pub async fn connect(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), target: &str) -> io::Result<()> {
    let request = request(target).ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, "not HOST:PORT"))?;
    stream.write_all(&[VERSION, 1, NO_AUTHENTICATION]).await?;
    if stream.read_u16().await?.to_be_bytes() != [VERSION, NO_AUTHENTICATION] {
        return Err(io::Error::other("the proxy is not SOCKS5, or wants a password"));
    }

    stream.write_all(&request).await?;
    let [_, reply, _, address_kind] = stream.read_u32().await?.to_be_bytes();
    let address_bytes = match (reply, address_kind) {
        (SUCCEEDED, IPV4) => 4,
        (SUCCEEDED, IPV6) => 16,
        (SUCCEEDED, DOMAIN) => stream.read_u8().await?.into(),
        _ => return Err(io::Error::other(format!("the proxy could not connect (reply {reply})"))),
    };
    stream.read_exact(&mut vec![0; address_bytes + size_of::<u16>()]).await.map(drop)
}

fn request(target: &str) -> Option<Vec<u8>> {
    let (address, port) = match target.parse() {
        Ok(SocketAddr::V4(address)) => ([&[IPV4][..], &address.ip().octets()].concat(), address.port()),
        Ok(SocketAddr::V6(address)) => ([&[IPV6][..], &address.ip().octets()].concat(), address.port()),
        Err(_) => {
            let (host, port) = target.rsplit_once(':')?;
            ([&[DOMAIN, u8::try_from(host.len()).ok()?], host.as_bytes()].concat(), port.parse().ok()?)
        }
    };
    Some([&[VERSION, CONNECT, 0], &address[..], &port.to_be_bytes()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn converse(target: &str, replies: &[u8]) -> (io::Result<()>, Vec<u8>, Vec<u8>) {
        let mut stream = tokio::io::join(replies, Vec::new());
        let outcome = connect(&mut stream, target).await;
        let (unread, written) = stream.into_inner();
        (outcome, written, unread.to_vec())
    }

    #[tokio::test]
    async fn a_name_is_left_to_the_proxy_and_what_follows_its_reply_is_left_unread() {
        let (outcome, written, unread) = converse("a.b:258", b"\x05\0\x05\0\0\x01\0\0\0\0\0\0TLS").await;
        outcome.unwrap();
        assert_eq!(written, b"\x05\x01\0\x05\x01\0\x03\x03a.b\x01\x02");
        assert_eq!(unread, b"TLS");
    }

    #[tokio::test]
    async fn a_refusal_is_an_error() {
        let (outcome, ..) = converse("10.0.0.1:1", b"\x05\0\x05\x05\0\x01\0\0\0\0\0\0").await;
        assert!(outcome.unwrap_err().to_string().contains("reply 5"));
    }
}
