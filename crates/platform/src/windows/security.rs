//! Making things that only this user can open. A new file would otherwise let in whomever its folder does.

use std::ffi::c_void;
use std::io;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidW, ConvertStringSecurityDescriptorToSecurityDescriptorW, GetSecurityInfo,
    SDDL_REVISION_1, SE_KERNEL_OBJECT,
};
use windows_sys::Win32::Security::{
    GetTokenInformation, OWNER_SECURITY_INFORMATION, PSID, SECURITY_ATTRIBUTES, TOKEN_QUERY, TOKEN_USER,
    TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::{check, size_for_windows};

/// Memory that Windows has allocated for us to free.
struct Allocated(*mut c_void);

impl Drop for Allocated {
    fn drop(&mut self) {
        // SAFETY: it is null, or came from a call whose result is to be freed in this way.
        unsafe { LocalFree(self.0) };
    }
}

/// Lends the attributes of something that this user owns, and that lets nobody else in. What is made in such a folder
/// inherits them.
pub fn with_private_attributes<T>(
    create: impl FnOnce(&mut SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    let user = this_user()?;
    with_attributes(&format!("O:{user}D:P(A;OICI;FA;;;{user})"), create)
}

/// Lends the attributes that a text in Windows' security descriptor language describes.
pub fn with_attributes<T>(
    description: &str,
    create: impl FnOnce(&mut SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    let text = Vec::from_iter(description.encode_utf16().chain([0]));
    let mut descriptor = Allocated(null_mut());
    // SAFETY: the text ends in a zero, and the call writes one pointer.
    check(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        )
    })?;
    create(&mut SECURITY_ATTRIBUTES {
        nLength: size_for_windows(&SECURITY_ATTRIBUTES::default()),
        lpSecurityDescriptor: descriptor.0,
        bInheritHandle: 0,
    })
}

/// Whether this user owns what the handle leads to. No ordinary user can give a thing away to another.
pub fn is_ours(handle: &impl AsRawHandle) -> io::Result<bool> {
    let (mut owner, mut descriptor) = (null_mut(), Allocated(null_mut()));
    // SAFETY: the handle is open, and the call writes the two pointers that are not null.
    let error = unsafe {
        let (handle, wanted) = (handle.as_raw_handle(), OWNER_SECURITY_INFORMATION);
        GetSecurityInfo(
            handle,
            SE_KERNEL_OBJECT,
            wanted,
            &mut owner,
            null_mut(),
            null_mut(),
            null_mut(),
            &mut descriptor.0,
        )
    };
    if error != 0 {
        return Err(io::Error::from_raw_os_error(error.cast_signed()));
    }
    // SAFETY: `owner` points into the descriptor, which is still here.
    Ok(!owner.is_null() && unsafe { text_of(owner) }? == this_user()?)
}

fn this_user() -> io::Result<String> {
    // A `TOKEN_USER`, and behind it the id that it points to, which has at most 68 bytes.
    let (mut token, mut answer, mut len) = (null_mut(), [0_u64; 16], 0);
    // SAFETY: the token is ours once it is open. The answer is aligned, its size is given, and it outlives its use.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let token = OwnedHandle::from_raw_handle(token);
        let size = size_for_windows(&answer);
        check(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            answer.as_mut_ptr().cast(),
            size,
            &mut len,
        ))?;
        text_of((*answer.as_ptr().cast::<TOKEN_USER>()).User.Sid)
    }
}

/// # Safety
///
/// `id` points to a user's id.
unsafe fn text_of(id: PSID) -> io::Result<String> {
    let mut text = null_mut();
    // SAFETY: the call gives a text that ends in a zero, for us to free.
    unsafe {
        check(ConvertSidToStringSidW(id, &mut text))?;
        let _allocated = Allocated(text.cast());
        let units = Vec::from_iter((0..).map(|at| *text.add(at)).take_while(|&unit| unit != 0));
        Ok(String::from_utf16_lossy(&units))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::fs::File;
    use std::os::windows::fs::OpenOptionsExt;

    use windows_sys::Win32::Security::{ACCESS_ALLOWED_ACE, ACL, DACL_SECURITY_INFORMATION, GetAce};
    use windows_sys::Win32::Storage::FileSystem::FILE_FLAG_BACKUP_SEMANTICS;

    use super::*;
    use crate::files::{create_private_dir, open_private};

    /// wine lists the system beside a file's owner, whatever it was asked for.
    const SYSTEM: &str = "S-1-5-18";

    /// Whether the access list names this user, and no other.
    pub fn is_private(handle: &impl AsRawHandle) -> bool {
        let (mut list, mut descriptor) = (null_mut::<ACL>(), Allocated(null_mut()));
        let (handle, wanted, none) = (handle.as_raw_handle(), DACL_SECURITY_INFORMATION, null_mut());
        // SAFETY: the handle is open. The list and its entries lie in the descriptor, which outlives their use.
        let mut users = unsafe {
            let kind = SE_KERNEL_OBJECT;
            let error =
                GetSecurityInfo(handle, kind, wanted, none, none, &mut list, null_mut(), &mut descriptor.0);
            assert_eq!(error, 0);
            Vec::from_iter((0..list.as_ref().map_or(0, |list| list.AceCount)).map(|index| {
                let mut entry = null_mut();
                check(GetAce(list, index.into(), &mut entry)).unwrap();
                text_of((&raw mut (*entry.cast::<ACCESS_ALLOWED_ACE>()).SidStart).cast()).unwrap()
            }))
        };
        users.retain(|user| user != SYSTEM);
        users.dedup();
        users == [this_user().unwrap()]
    }

    #[test]
    fn a_private_file_or_folder_lets_in_only_its_user() {
        let temp = tempfile::tempdir().unwrap();
        let folder = temp.path().join("node/identity");
        create_private_dir(&folder).unwrap();
        let folder = File::options().read(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(folder);
        assert!(is_private(&folder.unwrap()));
        assert!(is_private(&open_private(&temp.path().join("key")).unwrap()));
        assert!(!is_private(&File::open(std::env::var("ComSpec").unwrap()).unwrap()));
    }
}
