//! The last checkpoint on three machines, while the job rolls back to a provisional one
//! (`journal/falling-back.md`).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_protocol::export::Contents;

use super::history::{Base, CheckpointPosition};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fallback {
    pub position: CheckpointPosition,
    /// What an export of it would hold, if one could be made.
    pub contents: Option<Contents>,
}

/// What an export of a [manifest's refuge](stencil_checkpoint::Manifest::refuges) needs besides packs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Refuge {
    pub contents: Contents,
    /// The pages of its record that were not in the stores yet.
    pub pages: BTreeMap<u64, Bytes>,
}

/// What a job could do with its [`Fallback`]. Earlier releases logged the first two variants, as an
/// `Option`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Reserve {
    #[default]
    None,
    /// The work after it cannot be repeated, since its statements are gone or files have changed.
    ForExport(Box<Fallback>),
    /// The history still reaches back to it. The number is the size of one copy.
    ForReplay(Box<Fallback>, Box<Base>, u64),
}

impl Reserve {
    pub fn get(&self) -> Option<&Fallback> {
        match self {
            Self::ForExport(fallback) | Self::ForReplay(fallback, ..) => Some(fallback),
            Self::None => None,
        }
    }

    /// Where a replay from the fallback would begin.
    pub fn base(&self) -> Option<&Base> {
        if let Self::ForReplay(_, base, _) = self { Some(base) } else { None }
    }

    pub fn keep_only_for_export(&mut self) {
        *self = match std::mem::take(self) {
            Self::ForReplay(fallback, ..) => Self::ForExport(fallback),
            other => other,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_read_from_the_option_of_earlier_logs() {
        let (id, mark, until) = Default::default();
        let position = CheckpointPosition { id, mark, until, began_ms: 7, is_provisional: false };
        for earlier in [None, Some(Fallback { position, contents: None })] {
            let bytes = postcard::to_stdvec(&earlier).unwrap();
            let read: Reserve = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(postcard::to_stdvec(&read.get()).unwrap(), bytes);
        }
    }
}
