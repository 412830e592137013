//! Begins a new group of logs, unless that would give up another without an operator's word.

use std::time::SystemTime;

use crate::member::{Member, mark};
use crate::rejoin::{Founding, PeerReports, Standing};
use crate::{GroupId, Waiting};

/// Why members that are all blank may not be a new cluster.
pub(super) fn doubt(member: &Member, peer_reports: &PeerReports) -> Option<Waiting> {
    let mut knowing = member.witnesses.machines_knowing(|_| true);
    let mut reports = [&peer_reports.own].into_iter().chain(peer_reports.others.values());
    knowing.extend(reports.any(|it| it.has_founding_mark).then(|| mark::NAME.into()));
    if !knowing.is_empty() {
        return Some(Waiting::ForEarlierLog(knowing));
    }
    (member.config.awaits_node && member.witnesses.connected_count() == 0)
        .then_some(Waiting::ForAnyNode)
}

/// The group that blank members may found now. Running nodes first get the time to tell of another.
pub(super) fn first_group(member: &Member, is_ordered: bool) -> Option<Founding> {
    let pool = &member.witnesses;
    if is_ordered {
        return Some(ordered_group(member));
    }
    (pool.has_heard_all() && pool.foundings().is_empty())
        .then(|| new_group(Standing::Unattended(wall_ms())))
}

/// A group that an operator has ordered, and that outranks every one of which this member has heard.
pub(super) fn ordered_group(member: &Member) -> Founding {
    let mut known = member.witnesses.foundings();
    known.extend(member.peer_groups.lock().values().flatten().chain(&member.founding()));
    known.extend(member.marked_group);
    new_group(Standing::ordered_after(known.iter().map(|it| it.standing), wall_ms()))
}

fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn new_group(standing: Standing) -> Founding {
    Founding { group_id: GroupId(rand::random()), standing }
}
