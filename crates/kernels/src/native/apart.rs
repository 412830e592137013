//! Decides which of its [siblings](super::sibling) a library is loaded with.
//!
//! Libraries that each set a common one up may be no program together. Each then has its own copy. A
//! muted instance finds that out before anything runs for the job (`journal/common-libraries.md`).

use std::collections::HashMap;

use parking_lot::Mutex;
use stencil_model::{CodeHash, Iteration, KernelError, Launch, PartitionId, Schema, Task};

use super::NativeConfig;
use super::bundle::Bundle;
use super::context::Environment;
use super::instance::{Image, Instance};
use super::setup::{SetupCall, Setups};
use super::sibling::Sibling;
use crate::Role;

/// A library's code, with what its constructors and `stencil_init` see. The kernel's own has no name.
pub type Member<'a> = (Option<&'a Sibling>, &'a [u8], Environment);

/// The siblings that each library leaves out, by its code and the set-up calls so far, encoded.
#[derive(Default)]
pub struct LeftOut(Mutex<HashMap<Vec<u8>, Vec<Sibling>>>);

/// One kernel, which is tried with several choices of siblings.
pub struct Candidate<'a> {
    pub hash: CodeHash,
    pub own: Member<'a>,
    pub config: &'a NativeConfig,
    pub environment: Environment,
    pub schema: &'a Schema,
    pub role: Role,
}

impl LeftOut {
    pub fn of(&self, kernel: &Candidate<'_>, siblings: &[Member<'_>]) -> Vec<Sibling> {
        if siblings.is_empty() {
            return Vec::new();
        }
        let calls = kernel.config.setups.iter().map(|it| (&it.name, &it.params, it.iteration));
        let key = postcard::to_stdvec(&(kernel.hash, Vec::from_iter(calls)));
        let mut known = self.0.lock();
        known
            .entry(key.expect("a call always encodes"))
            .or_insert_with(|| kernel.conflicts(siblings))
            .clone()
    }
}

impl Candidate<'_> {
    /// A failure is a conflict only if each side can be set up without the other. Any other, such as
    /// that of a machine that lacks a file, is left for the job to meet.
    fn conflicts(&self, siblings: &[Member<'_>]) -> Vec<Sibling> {
        let fit = |members: &[Member<'_>]| matches!(self.set_up(members), Ok(true));
        let (mut members, mut left_out) = (vec![self.own], Vec::new());
        if fit(&[&members, siblings].concat()) {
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

    /// Runs each member's `stencil_init` and set-up calls, and says whether they agree. Every machine
    /// does so in the same partition.
    fn set_up(&self, members: &[Member<'_>]) -> Result<bool, KernelError> {
        let Some(mut instance) = Instance::on_trial(&image_of(members)?)? else { return Ok(false) };
        let is_member = |of: Option<Sibling>| members.iter().any(|it| it.0 == of.as_ref());
        let calls = self.config.setups.iter().filter(|it| is_member(it.sibling()));
        let calls: Vec<SetupCall> = calls.cloned().collect();
        let is_launched = self.config.is_setup && is_member(None);
        let task = Task {
            partition: PartitionId(0),
            part: None,
            is_in_place: false,
            is_muted: true,
            iteration: Iteration(0),
            lineage: None,
            params: &[],
            reads: &[],
            writes: &mut [],
            halos: &[],
            reductions: &mut [],
            links: &[],
            launch: &Launch::default(),
            schema: self.schema,
        };
        Setups::find(calls, is_launched, &instance, self.environment, self.role)?
            .rehearse(&mut instance, &task)?;
        if instance.has_one_file_open_twice() {
            Err("a file is open twice".into())
        } else {
            Ok(true)
        }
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
