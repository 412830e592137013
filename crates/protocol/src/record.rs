//! A job's record: what its driver has issued, and what it was told.
//!
//! The record is a stream of bytes with one entry for each committed statement. A driver that is run
//! again reads it, compares its own statements with it, and takes its answers from it. Exports hold
//! it, so its layout is written by hand and is part of their format (`docs/checkpoints.md`).
//!
//! An entry is a tag (1 byte), a word (8), a length (4), and that many bytes. Numbers are
//! little-endian.

use bytes::{Buf, Bytes};
use stencil_model::{
    Arg, Change, FieldId, FileNote, Fingerprint, PartitionId, Pieces, Scalar, Selection, Slice,
    Statement,
};
use xxhash_rust::xxh3::xxh3_64;

/// The size of the pages in which a record is stored, unless a job asks for another.
pub const PAGE_BYTES: u32 = 1 << 20;

/// How the error begins that a driver prints when it does not do what the record says.
pub const DIVERGED: &str = "this driver diverged from its job's record";

/// Takes the place of the code's digest in a block that was cut to discard data. A resumable loop may
/// be run again with other code in any case.
pub const CUT_TO_DISCARD: u32 = u32::MAX;

/// The word of the entry before a block that was cut so that the driver could wait for its files.
pub const AWAITED: u64 = 1;

const HEADER_BYTES: usize = 13;
const SCALAR_BYTES: usize = 9;
const COUNT_BYTES: usize = 4;
/// Keeps the entries of an answer far below the 4 GiB that their headers can describe.
const PARTS_PER_ENTRY: usize = 64;

/// What sort of statement an entry stands for. The numbers are its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    /// The declaration of a field or a topology. The word is its digest.
    Declaration = b'D',
    /// The declaration of code, a kernel or a subset, which drivers make when they first need it. It is
    /// never compared: the fingerprints of the blocks that use it stand for it. Since drivers
    /// pass over such entries, they also stand for notes on files, and serve as [`padding`].
    OnDemand = b'K',
    /// A change of partitions or edges. The word is its digest.
    Edit = b'E',
    /// An upload. The word is its digest.
    Upload = b'U',
    /// A block that ends no iteration. The word is its fingerprint, and the bytes are its values.
    /// Four more count its launches that write a field, except in exports of early releases.
    Block = b'B',
    /// The same for a block that ends an iteration, without that count.
    Iteration = b'I',
    /// A chunk of a fetch's answer. Bit 0 of the word marks the first, and bit 1 the last. The other
    /// bits are the [digest](indices_digest) of the fetch's indices.
    Answer = b'A',
    /// A restart point. The bytes are its scalars.
    RestartPoint = b'R',
    /// The start of an import. The word is how many further entries belong to it.
    Import = b'M',
    /// The end of the job.
    Finish = b'Z',
}

impl Kind {
    /// The kind of this statement's entry.
    pub fn of(statement: &Statement) -> Self {
        match statement {
            Statement::Change(Change::Edit(_)) => Self::Edit,
            Statement::Change(change) if change.is_on_demand() => Self::OnDemand,
            Statement::Change(_) => Self::Declaration,
            Statement::Upload(..) => Self::Upload,
            Statement::Block(block) if block.ends_iteration => Self::Iteration,
            Statement::Block(_) => Self::Block,
            Statement::Fetched(_) => Self::Answer,
            Statement::RestartPoint(_) => Self::RestartPoint,
            Statement::Import { .. } => Self::Import,
            Statement::Finish => Self::Finish,
            Statement::Files(_) => Self::OnDemand,
        }
    }

    fn from_tag(tag: u8) -> Option<Self> {
        use Kind::*;
        let all = [
            Declaration,
            OnDemand,
            Edit,
            Upload,
            Block,
            Iteration,
            Answer,
            RestartPoint,
            Import,
            Finish,
        ];
        all.into_iter().find(|&kind| kind as u8 == tag)
    }
}

/// One entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// What it stands for.
    pub kind: Kind,
    /// Its meaning depends on the kind.
    pub word: u64,
    /// So does theirs.
    pub bytes: Bytes,
}

/// Bytes that are no part of any record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the job's record cannot be read")]
pub struct Unreadable;

impl Entry {
    /// The entry of a statement whose args are all literals, and which made these values. A fetch
    /// has [several](answer_parts) instead.
    pub fn new(statement: &Statement, values: impl Iterator<Item = Scalar>) -> Self {
        let literal = |arg: &Arg| if let Arg::Literal(it) = *arg { it } else { Scalar::default() };
        let (word, bytes) = match statement {
            Statement::RestartPoint(point) => (0, encode_scalars(point.args.iter().map(literal))),
            Statement::Block(block) if !block.ends_iteration => {
                let count = block.body.writers().to_le_bytes();
                (Self::word_of(statement), [&encode_scalars(values), &count[..]].concat().into())
            }
            _ => (Self::word_of(statement), encode_scalars(values)),
        };
        Self { kind: Kind::of(statement), word, bytes }
    }

    /// The word of a statement that is neither a fetch nor a restart point. Equal statements have equal
    /// words within one release.
    pub fn word_of(statement: &Statement) -> u64 {
        match statement {
            Statement::Import { statements, .. } => *statements,
            Statement::Block(block) => {
                u64::from(block.fingerprint.code) << 32 | u64::from(block.fingerprint.data)
            }
            Statement::Change(change) if change.is_on_demand() => 0,
            Statement::Files(notes) if matches!(notes.last(), Some(FileNote::Awaited(_))) => {
                AWAITED
            }
            Statement::Files(_) => 0,
            // Exports hold this word, so it is as it was before slices had offsets.
            Statement::Upload(field, slices) => {
                let pieces = Vec::from_iter(slices.iter().map(|it| (it.partition, &it.bytes)));
                xxh3_64(&postcard::to_stdvec(&(1_u32, field, pieces)).expect("it can be encoded"))
            }
            _ => xxh3_64(&postcard::to_stdvec(statement).expect("every statement can be encoded")),
        }
    }

    /// How many bytes the entry of this statement will take, if it is no fetch.
    pub fn len_for(statement: &Statement) -> u64 {
        let bytes = match statement {
            Statement::Block(block) => {
                let count = if block.ends_iteration { 0 } else { COUNT_BYTES };
                block.body.registers as usize * SCALAR_BYTES + count
            }
            Statement::RestartPoint(point) => point.args.len() * SCALAR_BYTES,
            _ => 0,
        };
        (HEADER_BYTES + bytes) as u64
    }

    /// What comes before its bytes in the record.
    pub fn header(&self) -> [u8; HEADER_BYTES] {
        header(self.kind, self.word, self.bytes.len())
    }

    /// Takes the first entry off `buffer`, or leaves the buffer alone if the entry is not whole yet.
    pub fn take(buffer: &mut bytes::BytesMut) -> Result<Option<Self>, Unreadable> {
        let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let kind = Kind::from_tag(header.get_u8()).ok_or(Unreadable)?;
        let (word, len) = (header.get_u64_le(), header.get_u32_le() as usize);
        if buffer.len() < HEADER_BYTES + len {
            return Ok(None);
        }
        buffer.advance(HEADER_BYTES);
        Ok(Some(Self { kind, word, bytes: buffer.split_to(len).freeze() }))
    }

    /// The fingerprint of a block.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint { code: (self.word >> 32) as u32, data: self.word as u32 }
    }

    /// How many of a block's launches write a field, if the entry says.
    pub fn writers(&self) -> Option<u32> {
        self.bytes.as_chunks::<SCALAR_BYTES>().1.try_into().ok().map(u32::from_le_bytes)
    }

    /// The values of a block, or the scalars of a restart point.
    pub fn scalars(&self) -> impl ExactSizeIterator<Item = Scalar> {
        decode_scalars(&self.bytes)
    }
}

/// Nine bytes for each scalar: its type, and then its bits. The types are 0 for a float, 1 for a signed
/// integer, 2 for an unsigned one, 3 for the nearest float to an integer that has overflowed, and 4
/// for a boolean.
pub fn encode_scalars(scalars: impl Iterator<Item = Scalar>) -> Bytes {
    let encode = |scalar: Scalar| {
        let kind = match scalar.integer() {
            Some(_) if scalar.boolean().is_some() => 4,
            Some(integer) => 1 + u8::from(integer > i64::MAX.into()),
            None => 3 * u8::from(scalar.has_overflowed()),
        };
        [kind].into_iter().chain(scalar.u64().to_le_bytes())
    };
    scalars.flat_map(encode).collect::<Vec<_>>().into()
}

/// The reverse of [`encode_scalars`].
pub fn decode_scalars(bytes: &[u8]) -> impl ExactSizeIterator<Item = Scalar> {
    bytes.as_chunks::<SCALAR_BYTES>().0.iter().map(|&[kind, bits @ ..]| match kind {
        1 => i64::from_le_bytes(bits).into(),
        2 => u64::from_le_bytes(bits).into(),
        3 => Scalar::overflowed(f64::from_le_bytes(bits)),
        4 => (bits != [0; 8]).into(),
        _ => f64::from_le_bytes(bits).into(),
    })
}

fn header(kind: Kind, word: u64, len: usize) -> [u8; HEADER_BYTES] {
    let mut header = [kind as u8; HEADER_BYTES];
    header[1..9].copy_from_slice(&word.to_le_bytes());
    header[9..].copy_from_slice(&(len as u32).to_le_bytes());
    header
}

/// An entry that fills the record from `offset` to the end of a page.
pub fn padding(offset: u64, page_bytes: u64) -> Bytes {
    let len = (padded_end(offset, page_bytes) - offset) as usize - HEADER_BYTES;
    [&header(Kind::OnDemand, 0, len)[..], &vec![0; len]].concat().into()
}

/// Where the [`padding`] from `offset` ends.
pub fn padded_end(offset: u64, page_bytes: u64) -> u64 {
    (offset + HEADER_BYTES as u64).next_multiple_of(page_bytes)
}

/// Tells fetches of different items apart. It is zero for whole pieces, and its two lowest bits are.
pub fn indices_digest(Selection { indices, .. }: &Selection) -> u64 {
    let encoded = postcard::to_stdvec(indices).expect("indices can be encoded");
    if indices.is_empty() { 0 } else { xxh3_64(&encoded) << 2 }
}

/// The entries that record a fetch, in parts that share the memory of `pieces`.
///
/// The bytes of the entries, joined, are the *answer*: the field (4 bytes), and then for each slice
/// its partition (4), its length (4) and its bytes.
pub fn answer_parts(selection: &Selection, pieces: &Pieces) -> Vec<Bytes> {
    let numbers =
        |numbers: &[u32]| Bytes::from_iter(numbers.iter().flat_map(|it| it.to_le_bytes()));
    let mut answer = vec![numbers(&[selection.field.0])];
    for Slice { partition, bytes, .. } in pieces.iter().cloned().flat_map(Slice::split) {
        answer.extend([numbers(&[partition.0, bytes.len() as u32]), bytes]);
    }
    let (last, digest) = ((answer.len() - 1) / PARTS_PER_ENTRY, indices_digest(selection));
    let mut parts = Vec::new();
    for (index, chunk) in answer.chunks(PARTS_PER_ENTRY).enumerate() {
        let word = u64::from(index == 0) | u64::from(index == last) << 1 | digest;
        let len = chunk.iter().map(Bytes::len).sum();
        parts.push(Bytes::copy_from_slice(&header(Kind::Answer, word, len)));
        parts.extend_from_slice(chunk);
    }
    parts
}

/// Reads an [answer](answer_parts).
pub fn decode_answer(mut bytes: Bytes) -> Result<(FieldId, Pieces), Unreadable> {
    let number = |bytes: &mut Bytes| bytes.try_get_u32_le().map_err(|_| Unreadable);
    let (field, mut pieces) = (FieldId(number(&mut bytes)?), Pieces::new());
    while !bytes.is_empty() {
        let (partition, len) = (PartitionId(number(&mut bytes)?), number(&mut bytes)? as usize);
        if len > bytes.len() {
            return Err(Unreadable);
        }
        pieces.push((partition, bytes.split_to(len)));
    }
    Ok((field, Slice::join(pieces)))
}
