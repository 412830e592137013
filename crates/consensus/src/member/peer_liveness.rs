//! Tells the leader which voters are gone, as opposed to out of touch for a moment.
//!
//! A wrong judgement can cost time, but never a commit.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::time::Instant;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::raft::link::Link;
use crate::raft::messages::Request;
use crate::{MemberId, RunId};

#[derive(Clone, Copy)]
enum Contact {
    Answered,
    Silent {
        since: Instant,
    },
    /// Nothing listens at its address, or it has been silent for very long.
    Gone,
}

/// The outcome of the latest probe of each other voter. Empty unless this member leads.
#[derive(Default)]
pub(super) struct PeerLiveness {
    contacts: Mutex<BTreeMap<MemberId, Contact>>,
}

impl PeerLiveness {
    pub fn gone(&self) -> BTreeSet<MemberId> {
        let contacts = self.contacts.lock();
        contacts.iter().filter(|(_, it)| matches!(it, Contact::Gone)).map(|(id, _)| *id).collect()
    }

    pub fn has_answered(&self, voter: MemberId) -> bool {
        matches!(self.contacts.lock().get(&voter), Some(Contact::Answered))
    }

    /// Probes the other voters whenever this member leads.
    pub async fn run(&self, member: &Member) -> Infallible {
        let (timing, mut links) = (member.config.timing, BTreeMap::<MemberId, Link>::new());
        loop {
            let is_leading = member.leadership.leading().is_some();
            let membership = member.membership();
            let others: Vec<_> =
                membership.voter_ids().filter(|id| is_leading && *id != member.id()).collect();
            links.retain(|id, _| others.contains(id));
            self.contacts.lock().retain(|id, _| others.contains(id));
            for (id, node) in others.iter().filter_map(|id| Some((*id, membership.get_node(id)?))) {
                links.entry(id).or_insert_with(|| member.dialer.link(&node.addr));
            }
            join_all(links.iter_mut().map(|(id, link)| self.probe(member, *id, link))).await;
            sleep(timing.lease / 4).await;
        }
    }

    /// Brings what is known of `voters` up to date.
    pub async fn probe_now(&self, member: &Member, voters: &BTreeSet<MemberId>) {
        let membership = member.membership();
        let nodes = membership.nodes().filter(|(id, _)| voters.contains(id));
        let mut links: Vec<_> =
            nodes.map(|(id, node)| (*id, member.dialer.link(&node.addr))).collect();
        join_all(links.iter_mut().map(|(id, link)| self.probe(member, *id, link))).await;
    }

    async fn probe(&self, member: &Member, voter: MemberId, link: &mut Link) {
        let timing = member.config.timing;
        let outcome = timeout(timing.failure / 3, link.call::<RunId>(&Request::Run)).await;
        let mut contacts = self.contacts.lock();
        let contact = match (outcome, contacts.get(&voter)) {
            (Ok(Ok(_)), _) => Contact::Answered,
            (Ok(Err(error)), _) if is_refusal(&error) => Contact::Gone,
            (_, Some(Contact::Silent { since })) if since.elapsed() >= timing.gone() => {
                Contact::Gone
            }
            (_, Some(Contact::Answered) | None) => Contact::Silent { since: Instant::now() },
            (_, Some(earlier)) => *earlier,
        };
        contacts.insert(voter, contact);
    }
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|inner| inner.downcast_ref()),
        Some(stencil_net::Error::Unreachable { cause, .. })
            if cause.kind() == io::ErrorKind::ConnectionRefused
    )
}
