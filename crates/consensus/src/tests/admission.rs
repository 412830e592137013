//! Conclusions that are hard to reach with a running cluster.

use std::collections::BTreeMap;

use crate::rejoin::{CatchUpPoint, PeerReports, Position, Report};
use crate::{GroupId, LogId, MemberId, Membership, RunId, Seat};

fn report(raft_term: u64, last: (u64, u64), voters: &[&str]) -> Report {
    let nodes = voters.iter().zip(0..).map(|(at, id)| (MemberId::from(id), Seat::new(at)));
    Report {
        group_id: Some(GroupId(1)),
        raft_term,
        last_log_id: Some(LogId::new_term_index(last.0, last.1)),
        membership: Membership::new(None, nodes.collect::<BTreeMap<_, _>>().into()),
        ..Report::default()
    }
}

fn gather_reports(own: Report, b: Report, c: Report) -> PeerReports {
    PeerReports { address: "a".into(), own, others: [("b".into(), b), ("c".into(), c)].into() }
}

#[test]
fn a_voter_added_since_the_copy_was_made_is_a_witness_too() {
    let old = report(1, (1, 5), &["a", "b", "c"]);
    let peer_reports = gather_reports(old.clone(), report(1, (1, 9), &["a", "b", "d"]), old);
    assert_eq!(peer_reports.absent(), ["d"]);
}

#[test]
fn the_catch_up_point_takes_the_highest_term_and_the_newest_log_of_our_group_id() {
    let at = |term, last| report(term, last, &["a", "b", "c"]);
    let catch_up_point = |raft_term, term, index| CatchUpPoint {
        raft_term,
        last_log_id: Some(LogId::new_term_index(term, index)),
    };
    assert_eq!(
        gather_reports(at(1, (1, 5)), at(7, (2, 90)), at(3, (3, 8))).catch_up_point(),
        catch_up_point(7, 3, 8)
    );
    let foreign = Report { group_id: Some(GroupId(2)), ..at(9, (9, 9)) };
    assert_eq!(
        gather_reports(at(1, (1, 5)), foreign, at(3, (3, 8))).catch_up_point(),
        catch_up_point(3, 3, 8)
    );
}

#[test]
fn a_replaced_voter_names_its_successor_and_binds_the_others_only_to_its_commits() {
    let old = report(1, (1, 5), &["a", "b", "c"]);
    let log_id = LogId::new_term_index(1, 8);
    let committed = Some(Position { log_id, run: RunId(1) });
    let replaced = Report { id: 9.into(), committed, ..report(2, (2, 9), &["a", "b", "d"]) };
    let peer_reports = gather_reports(old.clone(), old, replaced);
    assert_eq!(peer_reports.absent(), ["d"]);
    let expected = CatchUpPoint { raft_term: 2, last_log_id: Some(log_id) };
    assert_eq!(peer_reports.catch_up_point(), expected);
}

#[test]
fn controllers_with_different_lists_form_nothing() {
    let blank =
        |listed: [&str; 3]| Report { listed: listed.map(String::from).into(), ..Report::default() };
    let peer_reports =
        gather_reports(blank(["a", "b", "c"]), blank(["a", "b", "c"]), blank(["c", "d", "e"]));
    assert_eq!(peer_reports.missing_to_form(), Some(vec!["c".into()]));
    assert_eq!(peer_reports.founders(), None);
}
