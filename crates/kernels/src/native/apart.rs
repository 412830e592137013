//! Decides which of its [siblings](super::sibling) a library is loaded with.
//!
//! Libraries that each set a common one up may be no program together. Each then has its own copy. A
//! muted instance finds that out before anything runs for the job (`journal/common-libraries.md`).

use std::collections::HashMap;

use parking_lot::Mutex;
use stencil_model::{CodeHash, KernelError, Schema};
use xxhash_rust::xxh3::xxh3_64;

use super::NativeConfig;
use super::bundle::Bundle;
use super::context::Environment;
use super::instance::{Image, Instance};
use super::setup::Setups;
use super::sibling::Sibling;
use crate::Role;

/// A library's code, with what its constructors and `stencil_init` see. The kernel's own has no name.
pub type Member<'a> = (Option<&'a Sibling>, &'a [u8], Environment);

/// The siblings that each library leaves out, by its code and the set-up calls so far, hashed.
pub type LeftOut = Mutex<HashMap<u64, Vec<Sibling>>>;

/// One kernel, which is tried with several choices of siblings.
pub struct Candidate<'a> {
    pub hash: CodeHash,
    pub own: Member<'a>,
    pub config: &'a NativeConfig,
    pub environment: Environment,
    pub schema: &'a Schema,
    pub role: Role,
}

impl Candidate<'_> {
    /// The siblings that it leaves out. They are tried only if that is not yet `known`.
    pub fn left_out(&self, siblings: &[Member<'_>], known: &LeftOut) -> Vec<Sibling> {
        let calls = self.config.setups.iter().map(|it| (&it.name, &it.params, it.iteration));
        let key = postcard::to_stdvec(&(self.hash, Vec::from_iter(calls))).expect("it encodes");
        known.lock().entry(xxh3_64(&key)).or_insert_with(|| self.conflicts(siblings)).clone()
    }

    /// A failure is a conflict only if each side can be set up without the other. Any other, such as
    /// that of a machine that lacks a file, is left for the job to meet.
    fn conflicts(&self, siblings: &[Member<'_>]) -> Vec<Sibling> {
        let fit = |members: &[Member<'_>]| matches!(self.set_up(members), Ok(true));
        let (mut members, mut left_out) = (vec![self.own], Vec::new());
        if siblings.is_empty() || fit(&[&members, siblings].concat()) {
            return left_out;
        }
        for &sibling in siblings {
            let agree = self.set_up(&[&members[..], &[sibling]].concat());
            if agree.map_or_else(|_| fit(&members) && fit(&[sibling]), |it| !it) {
                left_out.extend(sibling.0.cloned());
            } else {
                members.push(sibling);
            }
        }
        left_out
    }

    /// Runs each member's `stencil_init` and set-up calls, and says whether they agree.
    fn set_up(&self, members: &[Member<'_>]) -> Result<bool, KernelError> {
        let Some(mut instance) = Instance::on_trial(&image_of(members)?)? else { return Ok(false) };
        let is_member = |of: Option<Sibling>| members.iter().any(|it| it.0 == of.as_ref());
        let calls = self.config.setups.iter().filter(|it| is_member(it.sibling()));
        let is_launched = self.config.is_setup && is_member(None);
        let calls = calls.cloned().collect();
        let setups = Setups::find(calls, is_launched, &instance, self.environment, self.role)?;
        setups.rehearse(&mut instance, self.schema).map(|()| true)
    }
}

/// An image that has its own copy of every file, even of one that was too large to ship.
fn image_of(members: &[Member<'_>]) -> Result<Image, KernelError> {
    let mut image = Image::for_trials();
    for &(sibling, code, environment) in members {
        let mut bundle = Bundle::decode(code)?.for_this_machine();
        if bundle.files.iter().any(|it| it.1.is_empty()) {
            let mut alone = Image::for_trials();
            alone.add(None, &bundle, environment)?;
            let _loaded = Instance::link_on_trial(&alone)?;
            Image::complete(&mut bundle)?;
        }
        image.add(sibling.cloned(), &bundle, environment)?;
    }
    Ok(image)
}
