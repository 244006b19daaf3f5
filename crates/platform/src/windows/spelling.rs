use std::ffi::OsString;
use std::os::windows::ffi::OsStringExt;
use std::path::Path;

use windows_sys::Win32::Foundation::INVALID_HANDLE_VALUE;
use windows_sys::Win32::Storage::FileSystem::{FindClose, FindFirstFileW, WIN32_FIND_DATAW};

use super::files::wide;

/// Whether the path's last step leads to something that has another name: `a` for `A`, or `LEVELS~1.CSV` for a long one.
pub fn is_spelt_otherwise(path: &Path) -> bool {
    name_on_disk(path).is_some_and(|name| path.file_name() != Some(&name))
}

/// `None` if nothing is there.
fn name_on_disk(path: &Path) -> Option<OsString> {
    let (pattern, mut found) = (wide(path).ok()?, WIN32_FIND_DATAW::default());
    // SAFETY: the pattern ends in a zero, and the call writes one structure. A valid handle is ours to close.
    unsafe {
        let search = FindFirstFileW(pattern.as_ptr(), &mut found);
        if search == INVALID_HANDLE_VALUE {
            return None;
        }
        FindClose(search);
    }
    found.cFileName.split(|&unit| unit == 0).next().map(OsString::from_wide)
}
