//! Encryption of what controllers keep on their disks (`journal/encrypted-log.md`).

use std::io;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk};
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};

const SALT_BYTES: usize = 16;

/// The key of a cluster's log. Only `cluster.access` gives it.
#[derive(Clone)]
pub struct LogKey(pub(crate) [u8; 32]);

impl LogKey {
    /// That of a cluster whose first credentials had this private key.
    pub(crate) fn derived_from(private_key: &[u8]) -> Self {
        Self(keyed_hash(private_key, "the key of a Stencil cluster's log"))
    }

    /// Tells keys apart, and is no secret.
    pub fn fingerprint(&self) -> String {
        keyed_hash(&self.0, "fingerprint")[..8].iter().map(|it| format!("{it:02x}")).collect()
    }

    /// Returns a random salt, the parts as one encrypted message, and its tag.
    pub fn encrypt(&self, parts: &[&[u8]]) -> io::Result<Vec<u8>> {
        let failed = |_| io::Error::other("cannot encrypt the log");
        let plain_bytes: usize = parts.iter().map(|it| it.len()).sum();
        let mut stored = Vec::with_capacity(SALT_BYTES + plain_bytes + AES_256_GCM.tag_len());
        stored.resize(SALT_BYTES, 0);
        SystemRandom::new().fill(&mut stored).map_err(failed)?;
        let (cipher, nonce) = self.cipher(&stored);
        parts.iter().for_each(|it| stored.extend_from_slice(it));
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::empty(), &mut stored[SALT_BYTES..]);
        stored.extend_from_slice(tag.map_err(failed)?.as_ref());
        Ok(stored)
    }

    /// `None` if the bytes are not what [`Self::encrypt`] returned for this key.
    pub fn decrypt(&self, mut stored: Vec<u8>) -> Option<Vec<u8>> {
        let (cipher, nonce) = self.cipher(stored.get(..SALT_BYTES)?);
        let bytes = cipher.open_within(nonce, Aad::empty(), &mut stored, SALT_BYTES..).ok()?.len();
        stored.truncate(bytes);
        Some(stored)
    }

    /// Each message has a key of its own. A counter would repeat after a backup was restored.
    fn cipher(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let (secret, info) = (Prk::new_less_safe(HKDF_SHA256, &self.0), [salt]);
        let material = secret.expand(&info, &AES_256_GCM).expect("HKDF can make 32 bytes");
        (LessSafeKey::new(material.into()), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

fn keyed_hash(key: &[u8], purpose: &str) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), purpose.as_bytes());
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}
