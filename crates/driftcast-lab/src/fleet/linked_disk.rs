//! Real files, where the devices of one host share large files that have the same bytes.
//!
//! Hundreds of devices hold the same 8 MB bundle. Each has its own name for it in its own directory, but the names
//! are hard links to one file, and reading it gives every device the same memory.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use driftcast_core::lab::{self, Memo};
use driftcast_store::disk::if_present;
use driftcast_store::{Access, Disk, Entry, Lock, RealDisk, Wait};

/// Smaller files are not worth sharing.
const SHARED_FROM_BYTES: usize = 32 << 10;

#[derive(Clone)]
pub struct LinkedDisk {
    /// Holds one more link to each shared file, named after its hash.
    pool_dir: PathBuf,
    memo: Arc<dyn Memo>,
    /// The bytes of shared files, by inode. The link in the pool keeps the inode from being reused.
    contents: Arc<Mutex<HashMap<u64, (PathBuf, Bytes)>>>,
}

impl LinkedDisk {
    /// Empties the pool, because a power cut may have torn the files that no device had synced.
    pub fn new(pool_dir: &Path, memo: Arc<dyn Memo>) -> io::Result<Self> {
        if_present(fs::remove_dir_all(pool_dir))?;
        fs::create_dir_all(pool_dir)?;
        Ok(Self { pool_dir: pool_dir.into(), memo, contents: Arc::default() })
    }

    /// Lets go of the files that no device has any more.
    pub fn sweep(&self) {
        self.contents().retain(|_, (pooled, _)| {
            fs::metadata(&pooled).is_ok_and(|file| file.nlink() > 1) || fs::remove_file(pooled).is_err()
        });
    }

    fn contents(&self) -> MutexGuard<'_, HashMap<u64, (PathBuf, Bytes)>> {
        crate::locked(&self.contents)
    }

    /// After a restart the devices still share their files, but the pool has to find them again.
    fn adopt(&self, path: &Path, inode: u64) -> io::Result<Bytes> {
        let mut contents = self.contents();
        if let Some((_, bytes)) = contents.get(&inode) {
            return Ok(bytes.clone());
        }
        let pooled = self.pool_dir.join(inode.to_string());
        if_present(fs::remove_file(&pooled))?;
        fs::hard_link(path, &pooled)?;
        let bytes = self.memo.share(RealDisk.read(&pooled)?);
        // The name may have passed to another file meanwhile; then that is the one to remember.
        contents.insert(fs::metadata(&pooled)?.ino(), (pooled, bytes.clone()));
        Ok(bytes)
    }
}

impl Disk for LinkedDisk {
    fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let file = fs::metadata(path)?;
        if file.nlink() == 1 || file.len() < SHARED_FROM_BYTES as u64 || !is_sealed(&file) {
            return RealDisk.read_range(path, range);
        }
        let bytes = self.adopt(path, file.ino())?;
        let end = range.end.min(bytes.len() as u64);
        Ok(bytes.slice(range.start.min(end) as usize..end as usize))
    }

    fn write(&self, path: &Path, bytes: Bytes, access: Access) -> io::Result<()> {
        if bytes.len() < SHARED_FROM_BYTES || access == Access::Private {
            return RealDisk.write(path, bytes, access);
        }
        let bytes = self.memo.share(bytes);
        let pooled = self.pool_dir.join(hex::encode(lab::sha256(&*self.memo, &bytes)));
        if_present(fs::remove_file(path))?;
        let mut contents = self.contents();
        if !pooled.exists() {
            RealDisk.write(path, bytes.clone(), access)?;
            seal(path)?;
            fs::hard_link(path, &pooled)?;
            contents.insert(fs::metadata(&pooled)?.ino(), (pooled, bytes));
            return Ok(());
        }
        fs::hard_link(pooled, path)
    }

    fn append(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        if is_sealed(&fs::metadata(path)?) {
            RealDisk.replace(path, RealDisk.read(path)?, Access::Public)?;
        }
        RealDisk.append(path, bytes)
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        RealDisk.sync_file(path)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        RealDisk.sync_dir(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        RealDisk.rename(from, to)?;
        // Renaming one link of a file over another does nothing, and leaves both.
        if_present(fs::remove_file(from)).map(drop)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        RealDisk.remove(path)
    }

    fn create_dir(&self, dir: &Path, access: Access) -> io::Result<()> {
        RealDisk.create_dir(dir, access)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<Entry>> {
        RealDisk.list(dir)
    }

    fn lock(&self, path: &Path, wait: Wait) -> io::Result<Lock> {
        RealDisk.lock(path, wait)
    }
}

/// A shared file is marked read-only, and never changes.
fn seal(path: &Path) -> io::Result<()> {
    let mut permissions = fs::metadata(path)?.permissions();
    permissions.set_readonly(true);
    fs::set_permissions(path, permissions)
}

fn is_sealed(file: &fs::Metadata) -> bool {
    file.permissions().readonly()
}

#[cfg(test)]
mod tests {
    use driftcast_core::lab::NoMemo;

    use super::*;

    #[test]
    fn a_change_to_one_device_s_file_leaves_the_others_alone() {
        let folder = tempfile::tempdir().unwrap();
        let (pool, [a, b, c]) = (folder.path().join("pool"), ["a", "b", "c"].map(|name| folder.path().join(name)));
        let (disk, bundle) = (LinkedDisk::new(&pool, Arc::new(NoMemo)).unwrap(), Bytes::from(vec![7; 100_000]));
        for path in [&a, &b, &c] {
            disk.replace(path, bundle.clone(), Access::Public).unwrap();
            disk.replace(path, bundle.clone(), Access::Public).unwrap();
        }
        assert_eq!(fs::metadata(&a).unwrap().nlink(), 4);

        let disk = LinkedDisk::new(&pool, Arc::new(NoMemo)).unwrap();
        assert_eq!(disk.read_range(&c, 99_998..200_000).unwrap(), [7, 7][..]);
        disk.append(&a, Bytes::from("more")).unwrap();
        disk.write(&b, Bytes::from(vec![8; 100_000]), Access::Public).unwrap();
        assert_eq!(disk.read(&a).unwrap(), [&bundle[..], b"more"].concat());
        assert_eq!(disk.read(&b).unwrap(), vec![8; 100_000]);
        assert_eq!((disk.read(&c).unwrap(), fs::read(&c).unwrap()), (bundle.clone(), bundle.to_vec()));

        [b, c].iter().for_each(|path| disk.remove(path).unwrap());
        disk.sweep();
        assert_eq!(fs::read_dir(pool).unwrap().count(), 0);
    }
}
