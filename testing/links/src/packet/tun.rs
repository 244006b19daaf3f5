//! A TUN device: what a namespace sends is read here, and what is written here it receives.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(super) const NAME: &str = "link0";

/// Makes the device in this thread's namespace. It lasts as long as the file.
#[allow(unsafe_code)]
pub(super) fn create() -> io::Result<File> {
    let device =
        File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR;
    // SAFETY: `ifreq` holds only integers and a raw pointer, for all of which zero is a valid value.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_ifru.ifru_flags = flags as libc::c_short;
    request.ifr_name.iter_mut().zip(NAME.bytes()).for_each(|(slot, byte)| *slot = byte as libc::c_char);
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the descriptor is open. TUNSETIFF takes a pointer to an `ifreq`, which outlives the call,
    // and TUNSETOFFLOAD takes its flags by value.
    let failed = unsafe {
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) < 0
            || libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(device) }
}

/// The device, on the current runtime.
pub(super) struct Tun(AsyncFd<File>);

impl Tun {
    #[allow(unsafe_code)]
    pub fn new(device: File) -> io::Result<Self> {
        // SAFETY: a `File` keeps its one descriptor open until it is dropped, and nothing replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(device, Interest::READABLE) }?))
    }

    pub async fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.async_io(Interest::READABLE, |mut device| device.read(buffer)).await
    }

    /// A frame that the kernel will not take is lost, like any other that TCP has to send again.
    pub fn send(&self, frame: &[u8]) {
        let _ = self.0.get_ref().write(frame);
    }
}
