//! Begins a new group of logs, unless that would give up another without an operator's word.

use std::time::SystemTime;

use crate::GroupId;
use crate::member::Member;
use crate::rejoin::{Founding, Standing};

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
    new_group(Standing::ordered_after(known.iter().map(|it| it.standing), wall_ms()))
}

fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn new_group(standing: Standing) -> Founding {
    Founding { group_id: GroupId(rand::random()), standing }
}
