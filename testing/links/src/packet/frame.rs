//! What a TUN device passes: an offload header, then an IPv4 packet of TCP.
//!
//! One frame may be a burst of up to 64 KiB that stands for many segments, as it would on its way to
//! a network card. Fast links carry it whole; slow and lossy ones need the segments.

use std::net::{Ipv4Addr, SocketAddrV4};

/// The size of `struct virtio_net_hdr`, which comes first, in the machine's byte order.
const IP: usize = 10;
pub(super) const MAX_BYTES: usize = IP + u16::MAX as usize;

const OFFLOAD_KIND: usize = 1;
const OFFLOAD_SEGMENT_BYTES: usize = 4;
const OFFLOAD_CHECKSUM_START: usize = 6;
const IP_LENGTH: usize = IP + 2;
const IP_PROTOCOL: usize = IP + 9;
const IP_CHECKSUM: usize = IP + 10;
const IP_SOURCE: usize = IP + 12;
const IP_DESTINATION: usize = IP + 16;
const TCP: usize = IP + 20;
const TCP_SEQUENCE: usize = TCP + 4;
const TCP_HEADER_WORDS: usize = TCP + 12;
const TCP_FLAGS: usize = TCP + 13;
const TCP_OPTIONS: usize = TCP + 20;

const IPV4_WITHOUT_OPTIONS: u8 = 0x45;
const PROTOCOL_TCP: u8 = 6;
const FIN: u8 = 0x01;
const SYN: u8 = 0x02;
const PSH: u8 = 0x08;
const ACK: u8 = 0x10;

/// A frame whose headers are all there.
pub(super) struct Frame<'a> {
    bytes: &'a [u8],
    headers: &'a [u8],
    payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// `None` for anything but TCP over plain IPv4.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let fixed = bytes.get(..TCP_OPTIONS)?;
        let header_bytes = TCP + 4 * usize::from(fixed[TCP_HEADER_WORDS] >> 4);
        let is_tcp = fixed[IP] == IPV4_WITHOUT_OPTIONS && fixed[IP_PROTOCOL] == PROTOCOL_TCP;
        let (headers, payload) = bytes.split_at_checked(header_bytes)?;
        (is_tcp && header_bytes >= TCP_OPTIONS).then_some(Self { bytes, headers, payload })
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn source(&self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::from(self.field(IP_SOURCE)), u16::from_be_bytes(self.field(TCP)))
    }

    pub fn destination(&self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::from(self.field(IP_DESTINATION)), u16::from_be_bytes(self.field(TCP + 2)))
    }

    /// The sequence number, if this is the first packet of a dial.
    pub fn opening_sequence(&self) -> Option<u32> {
        (self.headers[TCP_FLAGS] & (SYN | ACK) == SYN).then(|| self.sequence())
    }

    /// The size of all the IP packets for which this frame stands.
    pub fn wire_bytes(&self) -> usize {
        self.payload.len() + self.segment_count() * (self.headers.len() - IP)
    }

    /// A frame for each segment, with its size on the wire.
    pub fn segments(&self) -> impl Iterator<Item = (Vec<u8>, usize)> {
        (0..self.segment_count()).map(|index| self.segment(index)).map(|bytes| {
            let wire_bytes = bytes.len() - IP;
            (bytes, wire_bytes)
        })
    }

    /// The TCP checksum is left as it is. The offload header of a burst says that it is yet to be
    /// computed, which the receiving kernel takes on trust.
    fn segment(&self, index: usize) -> Vec<u8> {
        let start = index * self.segment_bytes();
        let end = self.payload.len().min(start + self.segment_bytes());
        let mut bytes = [self.headers, &self.payload[start..end]].concat();
        let ip_length = (bytes.len() - IP) as u16;
        bytes[OFFLOAD_KIND..OFFLOAD_CHECKSUM_START].fill(0);
        bytes[IP_LENGTH..][..2].copy_from_slice(&ip_length.to_be_bytes());
        bytes[IP_CHECKSUM..][..2].fill(0);
        let checksum = internet_checksum(&bytes[IP..TCP]);
        bytes[IP_CHECKSUM..][..2].copy_from_slice(&checksum.to_be_bytes());
        bytes[TCP_SEQUENCE..][..4].copy_from_slice(&self.sequence().wrapping_add(start as u32).to_be_bytes());
        if end < self.payload.len() {
            bytes[TCP_FLAGS] &= !(FIN | PSH);
        }
        bytes
    }

    fn segment_bytes(&self) -> usize {
        match u16::from_ne_bytes(self.field(OFFLOAD_SEGMENT_BYTES)) {
            0 => MAX_BYTES,
            bytes => bytes.into(),
        }
    }

    fn segment_count(&self) -> usize {
        self.payload.len().div_ceil(self.segment_bytes()).max(1)
    }

    fn sequence(&self) -> u32 {
        u32::from_be_bytes(self.field(TCP_SEQUENCE))
    }

    fn field<const N: usize>(&self, offset: usize) -> [u8; N] {
        std::array::from_fn(|index| self.headers[offset + index])
    }
}

/// RFC 1071, for a header short enough that two folds take in every carry.
fn internet_checksum(header: &[u8]) -> u16 {
    let sum: u32 = header.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
    let folded = (sum & 0xffff) + (sum >> 16);
    !((folded & 0xffff) + (folded >> 16)) as u16
}
