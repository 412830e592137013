//! Passes a large job's common grants down the reduction tree, and gathers their reports up it.
//!
//! The leader then sends and receives two messages for each grant, however many ranks there are.
//! Nothing depends on the tree but speed: the leader repeats directly whatever is late, and a report
//! that a commit needs to be complete never takes this path (`journal/grants-down-a-tree.md`).

use std::collections::BTreeMap;

use stencil_placement::Branch;
use stencil_protocol::peer::Content;
use stencil_protocol::worker::{FromWorker, Grant, Report};
use stencil_protocol::{Position, RankId};

use super::Run;
use crate::engine::tape::Stamp;
use crate::engine::{Action, frame};

#[derive(Default)]
pub struct Relay {
    /// Reports up to this go to the leader directly.
    direct: Position,
    /// The end of the latest grant that came down the tree.
    relayed: Position,
    /// The relayed grants that have overtaken a direct one, by their starts.
    early: BTreeMap<Position, Grant>,
    /// The relayed grants that this rank has yet to answer, by their ends.
    gathering: BTreeMap<Position, Gathering>,
}

struct Gathering {
    parent: Option<RankId>,
    awaited: Vec<RankId>,
    reports: Vec<Report>,
}

impl Relay {
    /// Has the reports up to `until` go directly, as the leader expects for a grant that it has sent
    /// directly, or that came before this session.
    pub fn bypass_until(&mut self, until: Position) {
        self.direct = self.direct.max(until);
    }
}

impl Run {
    /// Takes a grant that the leader has sent to this rank alone.
    pub fn on_grant(&mut self, grant: Grant) {
        self.relay.bypass_until(grant.until);
        if grant.until <= self.watermark.done() {
            // It came down the tree first, and its report may be waiting there for a slower rank.
            let report = self.watermark.report(self.assignment(), self.worker_load.total());
            self.outbox.tell(|_| FromWorker::Report(report));
        }
        self.accept(grant);
        self.accept_early();
    }

    /// Takes a grant for all ranks, from the parent or, at the root, from the leader.
    pub fn on_relayed_grant(&mut self, grant: Grant) {
        let Branch::Inside { parent, children } = self.unroller.branch.clone() else { return };
        if grant.until <= self.relay.relayed {
            return;
        }
        self.relay.relayed = grant.until;
        for &child in &children {
            self.post(child, Content::Grant(Box::new(grant.clone())));
        }
        let gathering = &mut self.relay.gathering;
        gathering.retain(|&until, _| until > grant.secured.committed);
        gathering.insert(grant.until, Gathering { parent, awaited: children, reports: Vec::new() });
        self.relay.early.insert(grant.from, grant);
        self.accept_early();
        self.pass_reports_up();
    }

    /// Takes the reports of a child's subtree for the grant that ends at `until`.
    pub(super) fn on_reports(&mut self, child: RankId, until: Position, reports: Vec<Report>) {
        if let Some(gathering) = self.relay.gathering.get_mut(&until)
            && gathering.awaited.extract_if(.., |it| *it == child).count() > 0
        {
            gathering.reports.extend(reports);
            self.pass_reports_up();
        }
    }

    /// Sends this rank's report. One that has values, files or histories goes directly, and so does
    /// any that could overtake it: the leader must have those before it counts their orders finished.
    pub(super) fn report(&mut self, report: Report) {
        let is_plain = report.histories.is_none() && self.watermark.is_all_logged();
        match self.relay.gathering.get_mut(&report.done) {
            Some(it) if is_plain && report.done > self.relay.direct => it.reports.push(report),
            _ => self.outbox.tell(|_| FromWorker::Report(report)),
        }
        self.pass_reports_up();
    }

    fn accept_early(&mut self) {
        while let Some(first) = self.relay.early.first_entry()
            && *first.key() <= self.unroller.granted
        {
            // One that has since come directly would tell of older checkpoints.
            let grant = first.remove();
            if grant.until > self.granted() {
                self.accept(grant);
            }
        }
    }

    fn pass_reports_up(&mut self) {
        let done = self.watermark.done();
        while let Some((until, Gathering { parent, reports, .. })) =
            { self.relay.gathering.extract_if(..=done, |_, it| it.awaited.is_empty()).next() }
        {
            match parent {
                Some(to) => self.post(to, Content::Reports(self.assignment().rank, until, reports)),
                None => self.outbox.tell(|root| FromWorker::Reports(root, reports)),
            }
        }
    }

    fn post(&mut self, to: RankId, content: Content) {
        let frame = frame::join(&self.context.header(to, Stamp::default(), content), &[]);
        self.outbox.push(Action::Send(self.context.addresses[&to], frame));
    }
}
