//! The S3 port, the dashboard's, and the local socket, for someone on the machine with no credentials.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use crate::*;

/// The first line of the answer, if there was one.
fn ask(address: &str, request: &[u8]) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), [0; 12]);
    _ = socket.write_all(request);
    _ = socket.read_exact(&mut answer);
    String::from_utf8_lossy(&answer).into()
}

#[test]
fn huge_claims_and_garbage_on_the_local_ports_get_nothing() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let gateway = &fleet["gateway-0"];
    gateway.stop();
    gateway.add_flags(["--http", "0", "--s3", "0"]);
    gateway.start().unwrap();
    let log = gateway.log();
    let addresses: Vec<_> =
        log.split("http://").skip(1).filter_map(|rest| rest.split(['/', ' ', '\n']).next()).collect();
    assert_eq!(addresses.len(), 2, "{log}");

    let with_body = |head: &str| format!("{head}\r\nHost: localhost\r\n\r\n{}", "<a>".repeat(1 << 20));
    let requests = [
        with_body("PUT /blindmesh/level.csv HTTP/1.1\r\nContent-Length: 999999999999999"),
        with_body("POST /blindmesh?delete HTTP/1.1\r\nContent-Length: 3145728"),
        with_body(
            "POST /blindmesh HTTP/1.1\r\nContent-Type: multipart/form-data; boundary=a\r\nContent-Length: 9",
        ),
        with_body(
            "PUT /blindmesh/a HTTP/1.1\r\nAuthorization: AWS4-HMAC-SHA256 \u{7f}\r\nTransfer-Encoding: chunked",
        ),
        with_body("GET /../identity/%ff%00 HTTP/1.1"),
        format!("GET /{}", "a".repeat(1 << 20)),
    ];
    let mut unfinished = Vec::new();
    for address in addresses {
        for request in &requests {
            let answer = ask(address, request.as_bytes());
            assert!(!answer.starts_with("HTTP/1.1 2"), "{answer} to {}", &request[..40]);
        }
        for _ in 0..128 {
            let mut socket = TcpStream::connect(address).unwrap();
            socket.set_nonblocking(true).unwrap();
            _ = socket.write(&requests[5].as_bytes()[..250_000]);
            unfinished.push(socket);
        }
    }

    let run = gateway.dir().join("run");
    assert_eq!(run.metadata().unwrap().permissions().mode() & 0o077, 0, "others can reach the socket");
    for garbage in [&[1, 255, 255, 255, 255][..], &[1, 0, 0, 0, 4, b'"'], &[9; 64], b"\x01\x04\0\0\0\"no\""] {
        let mut socket = UnixStream::connect(run.join("socket")).unwrap();
        socket.write_all(garbage).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        _ = socket.read_to_end(&mut Vec::new());
    }
    assert_unharmed(&fleet);
}

/// Only Linux has a second loopback address without being asked.
#[cfg(target_os = "linux")]
#[test]
fn a_client_does_not_wait_behind_the_strangers_of_another_address() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    raise_file_limit();
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    for (flag, places) in [("--s3", 128), ("--http", 64)] {
        let gateway = &fleet["gateway-0"];
        gateway.stop();
        gateway.add_flags([flag, "0"]);
        let earlier = gateway.log().len();
        gateway.start().unwrap();
        let log = gateway.log().split_off(earlier);
        let line =
            log.lines().find(|line| line.contains("http://") && line.contains("S3") == (flag == "--s3"));
        let address = line.unwrap().split("http://").nth(1).unwrap().split(['/', ' ']).next().unwrap();
        let stranger = |_| {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
            runtime.block_on(socket.connect(address.parse().unwrap())).unwrap().into_std().unwrap()
        };
        let is_open =
            |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock);
        // In a plain queue, only those that were being served beside us could be left. No try could pass there,
        // but here one can fail because this thread is late in counting them.
        let has_overtaken = (0..3).any(|_| {
            let strangers = Vec::from_iter((0..8 * places).map(stranger));
            assert!(
                ask(address, b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").starts_with("HTTP/1.1")
            );
            strangers.iter().filter(|it| is_open(it)).count() > places
        });
        assert!(has_overtaken, "{flag}");
    }
}
