//! Notices which blocks recur.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Body, id_type};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Template;

const TEMPLATES_MAX: usize = 256;
const SIGHTINGS_MAX: usize = 1024;

id_type! {
    /// A slot in the cache. Installing a template there evicts the one before.
    TemplateId(u32)
}

/// What to do with a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// It is new: run it without keeping it.
    Once(Arc<Template>),
    /// It has recurred: install it, then instantiate it.
    Install(TemplateId, Arc<Template>),
    /// It is installed: instantiate it.
    Hit(TemplateId, Arc<Template>),
}

/// A bounded set of templates, which every worker of the job mirrors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cache {
    slots: Vec<Slot>,
    /// Hashes of the latest blocks that were not kept.
    sightings: VecDeque<u64>,
    lookups: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Slot {
    hash: u64,
    body: Body,
    template: Arc<Template>,
    last_used: u64,
}

impl Cache {
    /// Finds or compiles the template for a checked `body`.
    pub fn lookup(&mut self, body: &Body) -> Lookup {
        self.lookups += 1;
        let hash = hash_of(body);
        // The hash only finds a candidate. A match is checked, never assumed.
        if let Some(index) = self.slots.iter().position(|s| s.hash == hash && s.body == *body) {
            self.slots[index].last_used = self.lookups;
            return Lookup::Hit(TemplateId(index as u32), self.slots[index].template.clone());
        }
        let template = Arc::new(Template::compile(body));
        if self.add_sighting(hash) {
            return Lookup::Once(template);
        }
        let slot =
            Slot { hash, body: body.clone(), template: template.clone(), last_used: self.lookups };
        Lookup::Install(self.insert(slot), template)
    }

    /// Notes a block of a job that keeps no templates, and returns whether it is new.
    pub fn note(&mut self, body: &Body) -> bool {
        self.add_sighting(hash_of(body))
    }

    /// The installed templates, by [`TemplateId`], for a worker that joins.
    pub fn templates(&self) -> Vec<Arc<Template>> {
        self.slots.iter().map(|slot| slot.template.clone()).collect()
    }

    /// Returns whether it is the first.
    fn add_sighting(&mut self, hash: u64) -> bool {
        let is_first = !self.sightings.contains(&hash);
        if is_first {
            self.sightings.truncate(SIGHTINGS_MAX - 1);
            self.sightings.push_front(hash);
        }
        is_first
    }

    fn insert(&mut self, slot: Slot) -> TemplateId {
        if self.slots.len() < TEMPLATES_MAX {
            self.slots.push(slot);
            return TemplateId(self.slots.len() as u32 - 1);
        }
        let stalest = (0..TEMPLATES_MAX).min_by_key(|&i| self.slots[i].last_used).unwrap_or(0);
        self.slots[stalest] = slot;
        TemplateId(stalest as u32)
    }
}

fn hash_of(body: &Body) -> u64 {
    let mut hasher = Xxh3Default::new();
    body.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(registers: u32) -> Body {
        Body { ops: Vec::new(), registers }
    }

    #[test]
    fn a_block_is_kept_only_once_it_recurs() {
        let mut cache = Cache::default();
        assert!(matches!(cache.lookup(&body(0)), Lookup::Once(_)));
        assert!(matches!(cache.lookup(&body(1)), Lookup::Once(_)));
        assert!(matches!(cache.lookup(&body(0)), Lookup::Install(TemplateId(0), _)));
        assert!(matches!(cache.lookup(&body(1)), Lookup::Install(TemplateId(1), _)));
        assert!(matches!(cache.lookup(&body(0)), Lookup::Hit(TemplateId(0), _)));
    }

    #[test]
    fn a_busy_template_outlives_a_flood_of_others() {
        let mut cache = Cache::default();
        cache.lookup(&body(0));
        cache.lookup(&body(0));
        for other in 1..2000 {
            cache.lookup(&body(other));
            cache.lookup(&body(other));
            assert!(matches!(cache.lookup(&body(0)), Lookup::Hit(TemplateId(0), _)));
        }
        assert_eq!((cache.slots.len(), cache.sightings.len()), (TEMPLATES_MAX, SIGHTINGS_MAX));
    }
}
