//! Writes down all that a shadow needs to follow its partition.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Buffer, FieldId, Iteration, Launch, Layout, Link, Scalar, Schema};
use stencil_placement::Routes;
use stencil_protocol::MemberId;
use stencil_protocol::live_move::{ShadowId, ToShadow};
use stencil_protocol::peer::Content;
use xxhash_rust::xxh3::xxh3_64;

use super::TUNING;
use crate::engine::partition::{Held, Luggage, Partition};
use crate::engine::tape::Stamp;

/// One step of a shadow.
#[derive(Serialize, Deserialize)]
pub struct Input {
    pub changes: Changes,
    pub task: ShadowTask,
    /// The size of the partition, by which the shadow's backlog is limited.
    pub state_bytes: u64,
}

/// What has happened to the partition since its last task.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    fields: Vec<(FieldId, Arc<Buffer>)>,
    links: Option<Vec<Vec<Link>>>,
    halos: Vec<Held>,
}

#[derive(Serialize, Deserialize)]
pub enum ShadowTask {
    Launch { launch: Arc<Launch>, params: Vec<Scalar>, iteration: Iteration },
    Switch(Box<Switch>),
}

/// The partition as it was at the patch that moves it.
#[derive(Serialize, Deserialize)]
pub struct Switch {
    /// By [`FieldId`]; `None` for a field that is still as declared.
    hashes: Vec<Option<u64>>,
    luggage: Luggage,
}

/// Travels with a partition that has a shadow, so that cores can use it without the engine.
pub struct Recorder {
    id: ShadowId,
    to: MemberId,
    /// The number of the next input, once the snapshot has been taken.
    next: Option<u64>,
    /// The fields that something other than a task has changed.
    changed: BTreeSet<FieldId>,
    has_new_links: bool,
    /// The stamps of the halos that the shadow holds.
    forwarded: Vec<Stamp>,
}

impl Changes {
    pub fn apply(self, shadow: &mut Partition) {
        for (field, contents) in self.fields {
            shadow.set_field(field, Arc::unwrap_or_clone(contents));
        }
        if let Some(links) = self.links {
            shadow.route(Routes { links, ..Routes::default() }, MemberId::default());
        }
        for halos in self.halos {
            shadow.luggage.held.retain(|held| held.channel != halos.channel);
            shadow.luggage.held.push(halos);
        }
    }
}

impl Switch {
    /// Makes the shadow ready to take the partition's place. Returns false if the two differ.
    pub fn complete(&mut self, shadow: &mut Partition, schema: &Schema) -> bool {
        shadow.luggage = std::mem::take(&mut self.luggage);
        (0..).map(FieldId).zip(&self.hashes).all(|(field, hash)| {
            hash.is_none_or(|hash| xxh3_64(shadow.field(field, schema)) == hash)
        })
    }
}

impl Recorder {
    pub fn new(id: ShadowId, to: MemberId) -> Self {
        let (changed, forwarded) = Default::default();
        Self { id, to, next: None, changed, has_new_links: true, forwarded }
    }

    pub fn id(&self) -> ShadowId {
        self.id
    }

    pub fn destination(&self) -> MemberId {
        self.to
    }

    pub fn on_snapshot(&mut self) {
        self.next = Some(0);
        self.changed.clear();
    }

    /// Notes that something other than a task has changed these fields.
    pub fn on_changed(&mut self, fields: impl IntoIterator<Item = FieldId>) {
        self.changed.extend(fields);
    }

    /// Notes a change of graph, which may drop messages, and amends halos under their old stamps.
    pub fn on_relinked(&mut self, schema: &Schema) {
        let fields = (0..).map(FieldId).zip(schema.fields.iter());
        self.on_changed(fields.filter(|(_, it)| it.layout == Layout::Messages).map(|(id, _)| id));
        self.has_new_links = true;
        self.forwarded.clear();
    }

    /// Passes to `send` the inputs of a launch that the partition is about to run.
    pub fn record_launch(
        &mut self,
        partition: &Partition,
        (launch, params, iteration): (&Arc<Launch>, &[Scalar], Iteration),
        send: impl FnOnce(Content, &[u8]),
    ) {
        if self.next.is_none() {
            return;
        }
        let held = &partition.luggage.held;
        let is_new =
            |it: &&Held| launch.halos.contains(&it.channel) && !self.forwarded.contains(&it.stamp);
        let halos: Vec<_> = held.iter().filter(is_new).cloned().collect();
        self.forwarded.retain(|stamp| held.iter().any(|it| it.stamp == *stamp));
        self.forwarded.extend(halos.iter().map(|it| it.stamp));
        let task = ShadowTask::Launch { launch: launch.clone(), params: params.into(), iteration };
        self.record(partition, halos, task, send);
    }

    /// Passes to `send` the last input. The partition stays whole, in case it must be sent after all.
    pub fn record_switch(&mut self, partition: &mut Partition, send: impl FnOnce(Content, &[u8])) {
        let hash = |field: &Option<Arc<Buffer>>| field.as_ref().map(|buffer| xxh3_64(buffer));
        let hashes = partition.fields.iter().map(hash).collect();
        let switch = Switch { hashes, luggage: partition.luggage.clone() };
        self.record(partition, Vec::new(), ShadowTask::Switch(Box::new(switch)), send);
    }

    fn record(
        &mut self,
        partition: &Partition,
        halos: Vec<Held>,
        task: ShadowTask,
        send: impl FnOnce(Content, &[u8]),
    ) {
        let (id, Some(number)) = (self.id, self.next) else { return };
        self.next = Some(number + 1);
        let contents =
            |field: FieldId| Some((field, partition.fields.get(field.index())?.clone()?));
        let fields = std::mem::take(&mut self.changed).into_iter().filter_map(contents).collect();
        let links = std::mem::take(&mut self.has_new_links).then(|| partition.all_links().to_vec());
        let (changes, state_bytes) =
            (Changes { fields, links, halos }, partition.load().state_bytes);
        let input = Input { changes, task, state_bytes };
        if stencil_protocol::encoded_len(&input) > TUNING.input_bytes_max {
            return send(Content::ToShadow { id, message: ToShadow::Cancel }, &[]);
        }
        let payload = postcard::to_stdvec(&input).expect("an input can always be encoded");
        send(Content::ToShadow { id, message: ToShadow::Input { number } }, &payload);
    }
}
