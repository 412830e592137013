//! Access files: the secret that lets a process into a cluster.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_durable::Draft;

use crate::LogKey;
use crate::tls::{Credentials, Role, Settings};

const FILE_VERSION: u32 = 1;
/// A real file is about 2 KiB.
const FILE_BYTES_MAX: u64 = 64 << 10;

/// Why an access file could not be made or read.
#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    /// There is no such file.
    #[error("there is no access file {0}; copy it from the folder where the cluster was created")]
    Missing(PathBuf),
    /// The file to write is already there.
    #[error("{0} already exists; use another folder, or delete it if its cluster is gone")]
    Exists(PathBuf),
    /// Other users have permissions on the file.
    #[error("{0} is open to other users, who could run code on the cluster; run: chmod 600 {0}")]
    Exposed(PathBuf),
    /// The file does not hold working credentials.
    #[error("{0} is damaged or not an access file ({1}); copy it again from the cluster's folder")]
    Damaged(PathBuf, String),
    /// The file's format is newer than this release.
    #[error("{0} is in format {1}, and this release reads format {FILE_VERSION}; upgrade Stencil")]
    Newer(PathBuf, u32),
    /// The system refused to read or write the file.
    #[error("cannot use the access file {0}: {1}")]
    Io(PathBuf, io::Error),
    /// Keys could not be made.
    #[error("cannot generate keys: {0}")]
    Generate(String),
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    stencil_access_version: u32,
    #[serde(flatten)]
    contents: T,
}

#[derive(Deserialize)]
struct Anything {}

/// The credentials of one [`Role`] in one cluster. Cheap to clone.
#[derive(Clone, derive_more::Debug)]
#[debug("Access({:?} of {})", self.role(), self.cluster_id())]
pub struct Access {
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) tls: Arc<Settings>,
}

impl Access {
    /// Founds a cluster in memory. Returns `(cluster, client)`.
    pub fn generate() -> Result<(Self, Self), AccessError> {
        let (cluster, client) =
            Credentials::generate().map_err(|error| AccessError::Generate(error.to_string()))?;
        let build = |credentials| Self::new(credentials).map_err(AccessError::Generate);
        Ok((build(cluster)?, build(client)?))
    }

    /// Founds a cluster and writes both its access files into `folder`, which is created if
    /// need be. Refuses if either file exists. Returns `(cluster, client)`.
    pub fn create(folder: &Path) -> Result<(Self, Self), AccessError> {
        let paths = [Role::Cluster, Role::Client].map(|role| folder.join(role.file_name()));
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Err(AccessError::Exists(path.clone()));
        }
        fs::create_dir_all(folder).map_err(|error| AccessError::Io(folder.into(), error))?;
        let (cluster, client) = Self::generate()?;
        cluster.save(&paths[0])?;
        client.save(&paths[1])?;
        Ok((cluster, client))
    }

    /// Replaces both access files in `folder` with ones that refuse every holder of the old. The
    /// cluster keeps its id and its log's key, and so its data folders. Returns the cluster's access.
    ///
    /// If it is cut short, call it again.
    pub fn renew(folder: &Path) -> Result<Self, AccessError> {
        let path_of = |role: Role| folder.join(role.file_name());
        let old = Self::load(&path_of(Role::Cluster))?;
        if old.role() != Role::Cluster {
            return Err(AccessError::Damaged(path_of(Role::Cluster), "it is a client's".into()));
        }
        let (cluster, client) = Credentials::issue(old.cluster_id().into())
            .map_err(|error| AccessError::Generate(error.to_string()))?;
        let replace = |credentials| {
            let access = Self::new(credentials).map_err(AccessError::Generate)?;
            let path = path_of(access.role());
            access.replace(&path).map(|()| access).map_err(|error| AccessError::Io(path, error))
        };
        replace(client)?;
        replace(Credentials { log_key: Some(old.log_key().0), ..cluster })
    }

    /// Writes an owner-only access file, durably and all at once. Never overwrites.
    pub fn save(&self, path: &Path) -> Result<(), AccessError> {
        self.draft(path).and_then(Draft::create).map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => AccessError::Exists(path.into()),
            _ => AccessError::Io(path.into(), error),
        })
    }

    /// Reads an access file.
    pub fn load(path: &Path) -> Result<Self, AccessError> {
        let bytes = read_private(path)?;
        let damaged = |why| AccessError::Damaged(path.into(), why);
        let not_json = |error: serde_json::Error| damaged(error.to_string());
        let head: Versioned<Anything> = serde_json::from_slice(&bytes).map_err(not_json)?;
        if head.stencil_access_version > FILE_VERSION {
            return Err(AccessError::Newer(path.into(), head.stencil_access_version));
        }
        let file: Versioned<Credentials> = serde_json::from_slice(&bytes).map_err(not_json)?;
        Self::new(file.contents).map_err(damaged)
    }

    /// Reads the access file for `role` from a cluster's folder.
    pub fn load_from(folder: &Path, role: Role) -> Result<Self, AccessError> {
        Self::load(&folder.join(role.file_name()))
    }

    /// The cluster's random identifier, in hexadecimal. It is not a secret.
    pub fn cluster_id(&self) -> &str {
        &self.credentials.cluster_id
    }

    /// The role in the certificate.
    pub fn role(&self) -> Role {
        self.tls.role
    }

    /// The key with which controllers encrypt their log. A client's opens nothing.
    pub fn log_key(&self) -> &LogKey {
        &self.tls.log_key
    }

    fn new(credentials: Credentials) -> Result<Self, String> {
        let tls = Settings::new(&credentials).map_err(|error| error.to_string())?;
        Ok(Self { credentials: Arc::new(credentials), tls: Arc::new(tls) })
    }

    /// The file keeps its owner, since root may renew those of a service's account.
    fn replace(&self, path: &Path) -> io::Result<()> {
        let draft = self.draft(path)?;
        fchown(draft.file(), fs::metadata(path).ok().map(|it| it.uid()), None)?;
        draft.replace()
    }

    fn draft(&self, path: &Path) -> io::Result<Draft> {
        let draft = Draft::new(path, 0o600)?;
        let contents = &*self.credentials;
        let versioned = Versioned { stencil_access_version: FILE_VERSION, contents };
        writeln!(draft.file(), "{}", serde_json::to_string_pretty(&versioned)?)?;
        Ok(draft)
    }
}

fn read_private(path: &Path) -> Result<Vec<u8>, AccessError> {
    let failed = |error: io::Error| match error.kind() {
        io::ErrorKind::NotFound => AccessError::Missing(path.into()),
        _ => AccessError::Io(path.into(), error),
    };
    let file = File::open(path).map_err(failed)?;
    let mut bytes = Vec::new();
    (&file).take(FILE_BYTES_MAX).read_to_end(&mut bytes).map_err(failed)?;
    if file.metadata().map_err(failed)?.permissions().mode() & 0o077 != 0 {
        return Err(AccessError::Exposed(path.into()));
    }
    Ok(bytes)
}
