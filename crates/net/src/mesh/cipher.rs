//! Authenticated encryption, in place, for one direction of one connection.
//!
//! The messages of a direction are numbered from zero, and a message's number is its nonce. The
//! number is never sent, so a message opens only at the position at which it was sealed.
//! `docs/threat-model.md` has the whole argument.

use std::sync::Arc;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk};
use stencil_model::Buffer;

use crate::Error;

/// What sealing adds to a message.
pub(crate) const TAG_BYTES: usize = 16;
/// The most that one key protects, tags included. TLS 1.3 allows AES-GCM over five times as much.
/// Tests use a limit that they can reach.
const KEY_BYTES_MAX: u64 = if cfg!(any(test, fuzzing)) { 1 << 21 } else { 1 << 36 };

/// Seals messages. It cannot be cloned, so no nonce is used twice.
pub(crate) struct Sealer(Position);

/// Opens the messages of the [`Sealer`] with the same secret, in the order in which it sealed them.
pub(crate) struct Opener(Position);

/// A place in a direction's sequence of messages.
#[derive(Clone)]
struct Position {
    key: Arc<Key>,
    /// The number of the next message.
    number: u64,
    /// How much more `key` may protect.
    bytes_left: u64,
}

struct Key {
    /// The direction's secret, from which each of its keys is derived.
    secret: Prk,
    aead: LessSafeKey,
}

impl Sealer {
    /// `secret` must be uniformly random, and must never be given to another `Sealer`.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(Position::new(Prk::new_less_safe(HKDF_SHA256, secret), 0))
    }

    /// Encrypts `message`, and appends its tag.
    pub fn seal(&mut self, message: &mut Buffer) {
        let nonce = self.0.advance(message.len() + TAG_BYTES);
        let tag = self.0.key.aead.seal_in_place_separate_tag(nonce, Aad::empty(), message);
        message.append(tag.expect("a message is far below AES-GCM's limit").as_ref());
    }

    /// An opener for the messages that are sealed from now on.
    pub fn opener(&self) -> Opener {
        Opener(self.0.clone())
    }
}

impl Opener {
    pub fn new(secret: &[u8; 32]) -> Self {
        Sealer::new(secret).opener()
    }

    /// Checks and decrypts `message`, and removes its tag. An error must end the connection.
    pub fn open(&mut self, message: &mut Buffer) -> Result<(), Error> {
        let nonce = self.0.advance(message.len());
        let opened = self.0.key.aead.open_in_place(nonce, Aad::empty(), message);
        let len =
            opened.map_err(|_| Error::Garbage("a record failed authentication".into()))?.len();
        message.resize(len);
        Ok(())
    }
}

impl Position {
    /// Derives the key whose first message has this number.
    fn new(secret: Prk, number: u64) -> Self {
        let info = [&number.to_le_bytes()[..]];
        let material = secret.expand(&info, &AES_128_GCM).expect("HKDF can make 16 bytes");
        let aead = LessSafeKey::new(material.into());
        Self { key: Arc::new(Key { secret, aead }), number, bytes_left: KEY_BYTES_MAX }
    }

    /// Returns the nonce of the next message, which is `sealed_len` long with its tag. Both ends
    /// see the same lengths, so they change keys at the same message without saying so.
    fn advance(&mut self, sealed_len: usize) -> Nonce {
        if self.bytes_left < sealed_len as u64 {
            *self = Self::new(self.key.secret.clone(), self.number);
        }
        self.bytes_left = self.bytes_left.saturating_sub(sealed_len as u64);
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.number.to_le_bytes());
        self.number = self.number.checked_add(1).expect("2^64 messages would take centuries");
        Nonce::assume_unique_for_key(nonce)
    }
}
