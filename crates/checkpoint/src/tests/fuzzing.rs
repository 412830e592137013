//! Fuzz targets. None may panic, whatever its input.

use stencil_model::{FieldId, PartitionId};
use stencil_protocol::{CheckpointId, JobId, PackId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::transfer::Ask;
use crate::{MemoryDisk, Store, pack};

const ID: PackId =
    PackId { job: JobId(1), checkpoint: CheckpointId(2), shard: ShardId(3), field: FieldId(4) };

/// What a store is sent or finds: a request, a file's name, or a pack. If the first byte is not
/// zero, a checksum is forged after that many more, as no fuzzer would find a header's by itself.
pub fn packs(input: &[u8]) {
    let Some((&sealed, bytes)) = input.split_first() else { return };
    drop(postcard::from_bytes::<Ask>(bytes));
    pack::parse_file_name(&String::from_utf8_lossy(bytes));

    let mut bytes = bytes.to_vec();
    if let Some((body, rest)) = bytes.split_at_mut_checked(sealed.into())
        && let Some(sum) = rest.first_chunk_mut().filter(|_| sealed > 0)
    {
        *sum = xxh3_64(body).to_le_bytes();
    }
    let is_sound = pack::decode(ID, &bytes).is_ok();
    let store = Store::open(MemoryDisk::default(), "cluster").unwrap();
    assert_eq!(store.put(ID, &bytes).is_ok(), is_sound);
    assert_eq!(store.get(ID, None).ok(), is_sound.then_some(bytes));
    drop(store.get(ID, Some(&[PartitionId(1)])));
}

#[test]
fn damaged_packs_cause_no_panic() {
    let partition =
        |id: u32| (PartitionId(id), std::sync::Arc::new(vec![7; 9 * id as usize][..].into()));
    let sound = pack::encode(ID, (0..3).map(partition).collect());
    let is_header = |&at: &usize| sound[at..].starts_with(&xxh3_64(&sound[..at]).to_le_bytes());
    let header = (1..sound.len()).find(is_header).unwrap() as u8;
    let request = postcard::to_stdvec(&Ask::Get(ID, Some(vec![PartitionId(1)]))).unwrap();
    let seeds = [(0, &sound), (header, &sound), (0, &request), (0, &pack::file_name(ID).into())];
    let seeds = seeds.map(|(sealed, bytes)| [&[sealed], &bytes[..]].concat());
    stencil_mangle::check("packs", packs, &seeds, 5000);
}
