//! What a driver is told of the conditions that hold its job back.

use std::collections::BTreeMap;

/// A standing condition that a driver hears of once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Workers,
    Machines,
    Checkpoints,
    Cap,
    /// What the limit on lost work is expected to cost, and then what it was measured to.
    CapCost {
        is_measured: bool,
    },
    History,
    Record,
    Setbacks,
    FirstLaunch,
}

/// The text of each condition that holds, and whether the driver has heard it.
#[derive(Default)]
pub struct Notices(BTreeMap<Topic, (String, bool)>);

impl Notices {
    pub fn set(&mut self, topic: Topic, text: Option<&str>) {
        match text {
            None => drop(self.0.remove(&topic)),
            Some(text) if self.get(topic) == Some(text) => {}
            Some(text) => drop(self.0.insert(topic, (text.into(), false))),
        }
    }

    /// For a new driver, which has heard nothing.
    pub fn repeat_all(&mut self) {
        self.0.values_mut().for_each(|(_, heard)| *heard = false);
    }

    pub fn take_unheard(&mut self) -> impl Iterator<Item = String> {
        let unheard = |(text, heard): &mut (String, bool)| {
            (!std::mem::replace(heard, true)).then(|| text.clone())
        };
        self.0.values_mut().filter_map(unheard)
    }

    pub fn get(&self, topic: Topic) -> Option<&str> {
        self.0.get(&topic).map(|(text, _)| &**text)
    }
}
