use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::{Access, AccessError, Role};

#[test]
fn files_are_private_and_never_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let (cluster, _) = Access::create(folder.path()).unwrap();
    assert!(matches!(Access::create(folder.path()), Err(AccessError::Exists(_))));
    for role in [Role::Cluster, Role::Client] {
        let path = folder.path().join(role.file_name());
        assert!(matches!(super::cluster().save(&path), Err(AccessError::Exists(_))));
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let loaded = Access::load_from(folder.path(), role).unwrap();
        assert_eq!((loaded.role(), loaded.cluster_id()), (role, cluster.cluster_id()));
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
}

#[test]
fn each_bad_file_has_its_own_error() {
    let folder = tempfile::tempdir().unwrap();
    let (path, other) = (folder.path().join("ours"), folder.path().join("other"));
    assert!(matches!(Access::load(&path), Err(AccessError::Missing(_))));

    let [good, foreign] = [&path, &other].map(|path| {
        super::cluster().save(path).unwrap();
        serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap()
    });
    let load = |text: &str| fs::write(&path, text).map(|()| Access::load(&path)).unwrap();
    for field in ["authority", "certificate", "key"] {
        let mut mixed = good.clone();
        mixed[field] = foreign[field].clone();
        assert!(matches!(load(&mixed.to_string()), Err(AccessError::Damaged(..))), "{field}");
    }
    assert!(matches!(load(&good.to_string()[..500]), Err(AccessError::Damaged(..))));
    assert!(matches!(load(r#"{"stencil_access_version": 2}"#), Err(AccessError::Newer(_, 2))));

    load(&good.to_string()).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(Access::load(&path), Err(AccessError::Exposed(_))));
}
