//! POSIX access lists, by which two accounts share a file without opening it to any other.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{XattrFlags, lgetxattr, lsetxattr};
use rustix::io::Errno;

const ACCESS: &str = "system.posix_acl_access";
const DEFAULT: &str = "system.posix_acl_default";
const VERSION: [u8; 4] = 2_u32.to_le_bytes();
const BYTES_MAX: usize = 64 << 10;

/// Linux's tag for an entry, and the id of its account or group.
type Whom = (u16, u32);
const OWNER: Whom = (1, u32::MAX);
const USER_TAG: u16 = 2;
const OWNING_GROUP: Whom = (4, u32::MAX);
const GROUP_TAG: u16 = 8;
const MASK: Whom = (16, u32::MAX);
const OTHERS: Whom = (32, u32::MAX);

/// Gives `user` these permissions, of 0o7, and takes those that are `denied` from others.
pub fn admit(path: &Path, user: u32, permissions: u32, denied: u32) -> io::Result<()> {
    let mut list = List::of(path)?;
    *list.0.entry((USER_TAG, user)).or_default() |= permissions;
    *list.0.entry(OTHERS).or_default() &= !denied;
    list.write(path, ACCESS)
}

/// Gives the permissions of a folder to all that any account makes in it, in place of a umask.
pub fn pass_on(folder: &Path) -> io::Result<()> {
    let (mut list, status) = (List::of(folder)?, folder.metadata()?);
    for (whom, by_id) in
        [(OWNER, (USER_TAG, status.uid())), (OWNING_GROUP, (GROUP_TAG, status.gid()))]
    {
        *list.0.entry(by_id).or_default() |= list.0.get(&whom).copied().unwrap_or(0);
    }
    list.write(folder, DEFAULT)
}

/// Whether a folder has a list for its new files.
pub fn is_passed_on(folder: &Path) -> bool {
    rustix::fs::getxattr(folder, DEFAULT, &mut [0_u8; 0]).is_ok_and(|it| it > 0)
}

/// The permissions that are in effect, so with no mask.
struct List(BTreeMap<Whom, u32>);

impl List {
    fn of(path: &Path) -> io::Result<Self> {
        let mut bytes = vec![0; BYTES_MAX];
        let len = match lgetxattr(path, ACCESS, &mut bytes[..]) {
            Err(Errno::NODATA) => {
                let mode = path.symlink_metadata()?.mode();
                let shifts = [(OWNER, 6), (OWNING_GROUP, 3), (OTHERS, 0)];
                return Ok(Self(shifts.map(|(whom, shift)| (whom, mode >> shift & 7)).into()));
            }
            len => len?,
        };
        let (entries, _) = bytes.get(VERSION.len()..len).unwrap_or_default().as_chunks();
        let parse = |it: u64| ((it as u16, (it >> 32) as u32), it as u32 >> 16);
        let mut list = BTreeMap::from_iter(entries.iter().map(|it| parse(u64::from_le_bytes(*it))));
        let mask = list.remove(&MASK).unwrap_or(7);
        list.range_mut((USER_TAG, 0)..MASK).for_each(|(_, it)| *it &= mask);
        Ok(Self(list))
    }

    fn write(mut self, path: &Path, name: &str) -> io::Result<()> {
        self.0.insert(MASK, self.0.range((USER_TAG, 0)..MASK).fold(0, |all, it| all | it.1));
        let entries = self.0.into_iter().flat_map(|((tag, id), permissions)| {
            (u64::from(id) << 32 | u64::from(permissions) << 16 | u64::from(tag)).to_le_bytes()
        });
        let bytes = Vec::from_iter(VERSION.into_iter().chain(entries));
        Ok(lsetxattr(path, name, &bytes, XattrFlags::empty())?)
    }
}
