//! A node's store requests: its part in writing an export, and in keeping the pages of a record.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use stencil_model::{FieldId, PartitionId};
use stencil_protocol::PackId;
use stencil_protocol::export::{Contents, Description};
use stencil_protocol::node::{FromNode, StoreRequest, StoreRequestId};

use super::arrays::Array;
use super::checksums::Checksums;
use super::files::{self, DESCRIPTION, DRAFT, page_path, sync_folder, write_checked, write_whole};
use super::folders::{self, is_sealed};
use super::modes::make_folders;
use super::stream::Stream;
use super::{Result, metadata, unusable};
use crate::disk::sync_parents;
use crate::{Disk, Store, StoreError, pages};

impl<D: Disk> Store<D> {
    /// Writes or reads part of an export or a page of a record, and reports `StoreRequestDone`.
    pub fn run_store_request(&self, id: StoreRequestId, store_request: &StoreRequest) {
        let outcome = run(self, &id, store_request).map_err(|why| why.to_string());
        self.report(FromNode::StoreRequestDone(id, outcome));
    }
}

fn run<D: Disk>(store: &Store<D>, id: &StoreRequestId, store_request: &StoreRequest) -> Result<()> {
    let folder = Path::new(&id.folder);
    let read_page = |pack| pages::get(store, pack);
    let path_of = |folder: &Path, pack: &PackId| page_path(folder, pack.field.0.into());
    match store_request {
        StoreRequest::StorePage(pack, page) => Ok(pages::put(store, *pack, page)?),
        StoreRequest::ReadPage(pack) => {
            store.report(FromNode::Page(*pack, Bytes::copy_from_slice(&read_page(*pack)?)));
            Ok(())
        }
        StoreRequest::ImportPage(pack) => {
            let page = folders::read_from(folder, |it| files::read_checked(&path_of(it, pack)))?;
            Ok(pages::put(store, *pack, &page)?)
        }
        StoreRequest::Discard => folders::remove_unfinished(folder),
        // A new leader repeats every store request, perhaps after the staged pieces have been removed.
        StoreRequest::Seal if is_sealed(folder)? => {
            let description = folders::read_description(&folder.join(DESCRIPTION))?;
            tidy(folder, &folders::read_contents(folder, description)?.description)
        }
        _ if is_sealed(folder)? => Ok(()),
        StoreRequest::Draft(contents, umask) => draft(folder, contents, umask.as_ref()),
        StoreRequest::ExportPieces(pack, partitions) => {
            export_pack(store, folder, *pack, partitions)
        }
        StoreRequest::ExportPage(pack, page) => {
            match page {
                Some(page) => write_checked(&path_of(folder, pack), page)?,
                None => write_checked(&path_of(folder, pack), &read_page(*pack)?)?,
            }
            sync_folder(&folder.join("stencil"))
        }
        &StoreRequest::Assemble { field, share, shares } => {
            let description = folders::read_description(&folder.join(DRAFT))?;
            array_of(folder, &description, field)?.assemble(share as usize, shares as usize)
        }
        StoreRequest::Seal => seal(folder),
    }
}

/// Writes these partitions, for each of a pack's fields that is exported.
fn export_pack(
    store: &Store<impl Disk>,
    folder: &Path,
    pack: PackId,
    partitions: &[PartitionId],
) -> Result<()> {
    let description = folders::read_description(&folder.join(DRAFT))?;
    let mut fields = BTreeMap::<_, BTreeMap<_, _>>::new();
    for entry @ ((partition, field, _), _) in store.header(pack)?.extents() {
        fields.entry(field).or_default().insert(partition, entry);
    }
    for (field, mut entries) in fields {
        let array = array_of(folder, &description, field)?;
        if array.field.is_stored {
            let geometry = array.geometry_with(&vec![0; array.partitions.len()])?;
            for &partition in partitions {
                let entry = entries.remove(&partition).ok_or(StoreError::NoPartition(partition))?;
                array.write_piece(&geometry, partition, Stream::of_pack(store, pack, entry)?)?;
            }
            array.sync_pieces()?;
        }
    }
    Ok(())
}

fn array_of<'a>(
    folder: &'a Path,
    description: &'a Description,
    field: FieldId,
) -> Result<Array<'a>> {
    let found = arrays(folder, description).nth(field.index());
    found.ok_or_else(|| unusable(folder, format!("its draft has no field {field}")))
}

fn draft(
    folder: &Path,
    contents: &Contents,
    umask: Option<&stencil_model::files::Umask>,
) -> Result<()> {
    let create = |path: &Path| make_folders(path, None).map_err(|why| unusable(path, why));
    // What earlier tries have left may be all that fills the disk.
    remove_earlier(folder, &contents.description, folders::remove_unfinished);
    super::modes::make_own_folder(folder, umask).map_err(|why| unusable(folder, why))?;
    create(&folder.join("stencil"))?;
    for array in arrays(folder, &contents.description) {
        let is_staged = Array::needs_assembly(array.field);
        create(&if is_staged { array.staging_folder() } else { array.folder })?;
    }
    write_checked(&folder.join(files::DRIVER_STATE), &contents.driver_state)?;
    write_checked(&folder.join(files::DRIVER_SCALARS), &contents.driver_scalars)?;
    write_whole(
        &folder.join(DRAFT),
        &[folders::encode_description(&contents.description).as_bytes()],
    )?;
    sync_folder(&folder.join("stencil"))
}

fn seal(folder: &Path) -> Result<()> {
    let description = folders::read_description(&folder.join(DRAFT))?;
    metadata::write(folder, &description)?;
    // This is the check that a resume makes. It also finds a folder that the machines do not share.
    let (Contents { description, .. }, files) = folders::survey(folder, description)?;
    Checksums::write(folder, &description, &files)?;
    sync_folder(&folder.join("stencil"))?;
    sync_folder(folder)?;
    // This fails if the removal of the folder has begun, which takes the draft first.
    let sealed = fs::rename(folder.join(DRAFT), folder.join(DESCRIPTION));
    sealed.map_err(|why| unusable(folder, why))?;
    tidy(folder, &description)
}

/// Makes a sealed export durable, and removes what it no longer needs and the exports before it.
fn tidy(folder: &Path, description: &Description) -> Result<()> {
    folder.ancestors().take(2).try_for_each(sync_folder)?;
    folder.parent().map_or(Ok(()), sync_parents).map_err(|why| unusable(folder, why))?;
    arrays(folder, description).for_each(|array| drop(fs::remove_dir_all(array.staging_folder())));
    remove_earlier(folder, description, folders::remove);
    Ok(())
}

/// Removes the same run's earlier folders in this way, as far as it can. They cost only space.
fn remove_earlier(folder: &Path, description: &Description, remove: fn(&Path) -> Result<()>) {
    for earlier in folders::earlier_folders(folder, description).unwrap_or_default() {
        if let Err(error) = remove(&earlier) {
            tracing::warn!(%error, "cannot remove an earlier export");
        }
    }
}

fn arrays<'a>(folder: &'a Path, description: &'a Description) -> impl Iterator<Item = Array<'a>> {
    (0..description.fields.len()).map(|index| Array::new(folder, description, index))
}
