//! Decoders of what comes from this machine's own users.

use std::sync::LazyLock;

use blindmesh_cli::fuzz::{self as cli, Decode};

use super::{Input, pick, piece};

/// One of each type.
const SETTINGS: [&str; 6] = ["sync_interval", "disk_budget", "cold_store", "listen", "proxy", "keep"];

static CALLS: LazyLock<Vec<(&str, Decode)>> = LazyLock::new(cli::calls);

/// A call's name and a space; then frames on the local socket, or the payload of one.
pub fn socket(input: &[u8]) -> bool {
    CALLS.iter().any(|(name, decode)| {
        let rest = input.strip_prefix(name.as_bytes()).and_then(|rest| rest.strip_prefix(b" "));
        rest.is_some_and(|rest| decode(rest) + decode(&message_frame(rest)) > 0)
    })
}

fn message_frame(json: &[u8]) -> Vec<u8> {
    [&[1], &(json.len() as u32).to_le_bytes()[..], json].concat()
}

/// The corpus has more: calls and replies that were recorded from the program.
pub fn socket_seeds() -> Vec<Vec<u8>> {
    let stream = [&message_frame(b"null")[..], &[2, 1, 0, 0, 0, b'x'], &[3, 0, 0, 0, 0]].concat();
    CALLS.iter().map(|(name, _)| [name.as_bytes(), b" ", &stream].concat()).collect()
}

/// A method, a target and a body, and then the names and values of headers.
pub fn http(input: &[u8]) -> bool {
    let mut input = Input(input);
    let [method, uri, body] = [(); 3].map(|()| input.piece());
    let headers: Vec<_> = input.pieces().collect();
    let headers: Vec<_> = headers.as_chunks().0.iter().map(|&[name, value]| (name, value)).collect();
    blindmesh_frontends::s3::fuzz::request(method, uri, &headers, body)
}

pub fn http_seeds() -> Vec<Vec<u8>> {
    let signed = "AWS4-HMAC-SHA256 Credential=BM/x, SignedHeaders=host;x-amz-date, Signature=00";
    let requests: [&[&str]; 5] = [
        &["PUT", "/blindmesh/a.csv", "", "authorization", signed, "x-amz-date", "1", "host", "[::1]:80"],
        &["GET", "/blindmesh?X-Amz-SignedHeaders=host%3Bx-amz-date", "", "host", "localhost"],
        &["POST", "/blindmesh?612e637376", "", "content-type", "multipart/form-data"],
        &["PUT", "/b/a", "", "content-md5", "1B2M2Y8AsgTpgAmY7PhCfg==", "x-amz-checksum-crc32", "AAAAAA=="],
        &["PUT", "/b/a", "x", "x-amz-trailer", "x-amz-checksum-sha1, x-amz-checksum-crc64nvme"],
    ];
    requests.map(|parts| parts.iter().flat_map(|part| piece(part.as_bytes())).collect()).into()
}

/// A `config.toml`; or a byte that picks a setting, and its value.
pub fn config(input: &[u8]) -> bool {
    let (&setting, value) = input.split_first().unwrap_or((&0, &[]));
    let line = format!("{} = '''{}'''", pick(&SETTINGS, setting), String::from_utf8_lossy(value));
    str::from_utf8(input).is_ok_and(cli::config) || cli::config(&line)
}

pub fn config_seeds() -> Vec<Vec<u8>> {
    let files = [
        "listen = 7400\nhttp = \":8080\"\ns3 = \"127.0.0.1:9000\"",
        "proxy = \"socks5://127.0.0.1:1080\"\nkeep = \"catalog\"",
        "sync_interval = \"1h 30m\"\nretire-after = \"7d\"",
        "disk_budget = \"1.5GiB\"\nrate_limit = 1000",
        "cold_store = \"s3://bucket/prefix\"\nhot_bytes = \"2e3 MB\"",
        "watch = \"/var/log\"\nwatch_interval = \"5s\"\ncompress = true",
    ];
    let values = ["\x001h 30m", "\x011.5GiB", "\x02s3://bucket/prefix", "\x03[::1]:7400"];
    files.into_iter().chain(values).map(Vec::from).collect()
}
