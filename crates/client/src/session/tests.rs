use bytes::Bytes;
use stencil_model::{Block, Body};
use stencil_protocol::client::{RECORDED_BYTES_MAX, RUN_AHEAD_MAX};

use super::*;

const FIELD: FieldId = FieldId(0);

/// A block that makes one value.
fn block() -> Statement {
    Statement::Block(Block { body: Body { ops: Vec::new(), registers: 1 }, ..Block::default() })
}

fn opened(logged: u64, blocks: u64) -> Session {
    let mut session = Session::default();
    session.on_opened(StatementId(logged));
    (0..blocks).for_each(|_| session.issue(block()));
    session
}

fn sent(session: &mut Session) -> Vec<FromDriver> {
    std::iter::from_fn(|| session.poll()).collect()
}

fn hear(session: &mut Session, accepted: u64, committed: u64, first: u64, values: &[u64]) {
    session.on_message(ToDriver::Progress(Progress {
        accepted: StatementId(accepted),
        committed: StatementId(committed),
        iterations: Iteration(committed),
        first_value: ValueId(first),
        values: values.iter().map(|&value| value.into()).collect(),
        cores: 1,
    }));
}

fn piece(partition: u32, bytes: impl Into<Bytes>) -> (PartitionId, Bytes) {
    (PartitionId(partition), bytes.into())
}

#[test]
fn a_new_connection_gets_only_what_was_not_accepted() {
    let mut session = opened(0, 5);
    session.count();
    sent(&mut session);
    hear(&mut session, 3, 2, 0, &[10, 11]);
    session.on_closed();
    session.fetch(FIELD, None);
    assert_eq!(sent(&mut session), []);

    session.on_opened(StatementId(4));
    let expected = [
        FromDriver::Watch(ValueId(2)),
        FromDriver::Issue(StatementId(3), vec![block(); 2]),
        FromDriver::AskTraffic,
        FromDriver::Fetch(StatementId(5), FIELD, None),
    ];
    assert_eq!(sent(&mut session), expected);
    assert!(!session.is_catching_up(), "what it logged itself is nobody else's");
}

#[test]
fn progress_never_falls_and_a_changed_value_is_not_believed() {
    let mut session = opened(0, 5);
    hear(&mut session, 5, 3, 0, &[10, 11, 12]);
    hear(&mut session, 0, 1, 2, &[12, 13]);
    assert_eq!((session.iterations(), session.end()), (Iteration(3), None));
    assert_eq!(session.value(ValueId(3)), Some(13_u64.into()));

    hear(&mut session, 5, 5, 3, &[99, 14]);
    assert!(matches!(session.end(), Some(End::Broken(_))));
    assert_eq!(session.value(ValueId(3)), Some(13_u64.into()));
    assert_eq!(session.value(ValueId(4)), None);
}

#[test]
fn a_driver_run_again_reads_only_what_its_own_statements_made() {
    let mut session = opened(3, 2);
    hear(&mut session, 1, 3, 0, &[10, 11, 12]);
    assert!(session.is_catching_up() && !session.is_settled());
    assert_eq!([0, 1].map(|id| session.value(ValueId(id))), [Some(10_u64.into()), None]);
    session.issue(block());
    hear(&mut session, 3, 3, 3, &[]);
    assert!(!session.is_catching_up() && session.is_settled());
    assert_eq!(session.value(ValueId(2)), Some(12_u64.into()));
}

#[test]
fn run_ahead_is_bounded_in_statements_and_in_bytes() {
    let mut session = opened(0, RUN_AHEAD_MAX + 1);
    sent(&mut session);
    hear(&mut session, RUN_AHEAD_MAX, 0, 0, &[]);
    assert_eq!((session.has_room(), session.unsent()), (false, 1));
    hear(&mut session, RUN_AHEAD_MAX, 2, 0, &[]);
    assert_eq!(sent(&mut session), [FromDriver::Issue(StatementId(RUN_AHEAD_MAX), vec![block()])]);
    assert!(session.has_room());

    let mut session = opened(0, 0);
    let upload = Statement::Upload(FIELD, vec![piece(0, vec![0; RUN_AHEAD_BYTES_MAX / 2])]);
    [upload.clone(), upload].into_iter().for_each(|upload| session.issue(upload));
    assert_eq!(sent(&mut session).len(), 3, "each is a batch of its own");
    assert!(!session.has_room());
    hear(&mut session, 2, 1, 0, &[]);
    assert!(session.has_room());
}

#[test]
fn a_fetch_is_assembled_and_recorded_unless_the_finish_follows() {
    for (next, is_recorded) in [(block(), true), (Statement::Finish, false)] {
        let (mut session, at) = (opened(0, 1), StatementId(1));
        session.fetch(FIELD, None);
        sent(&mut session);
        session.on_message(ToDriver::Fetched(at, vec![piece(2, "c"), piece(0, "a")], false));
        session.on_message(ToDriver::Fetched(StatementId(0), vec![piece(7, "stale")], true));
        assert!(session.fetched().is_none() && !session.has_room());
        assert_eq!(sent(&mut session), [FromDriver::Taken(1)]);
        session.on_message(ToDriver::Fetched(at, vec![piece(1, "b"), piece(2, "c")], true));
        let answer = vec![piece(0, "a"), piece(1, "b"), piece(2, "c")];
        assert_eq!(session.fetched(), Some(answer.clone()));

        session.issue(next.clone());
        let record = is_recorded.then_some(Statement::Fetched(FIELD, Some(answer)));
        let expected = FromDriver::Issue(at, record.into_iter().chain([next]).collect());
        assert_eq!(sent(&mut session), [expected]);
    }
}

#[test]
fn fetches_beyond_the_budget_are_recorded_without_their_data() {
    let (mut session, large) = (opened(0, 0), Bytes::from(vec![0; RECORDED_BYTES_MAX * 2 / 5]));
    for (at, bytes) in (0..).zip([large.clone(), large.clone(), large, "small".into()]) {
        session.fetch(FIELD, None);
        session.on_message(ToDriver::Fetched(StatementId(at), vec![piece(0, bytes)], true));
    }
    session.issue(block());
    let statements = sent(&mut session).into_iter().flat_map(|message| match message {
        FromDriver::Issue(_, statements) => statements,
        _ => Vec::new(),
    });
    let has_data: Vec<_> =
        statements.map(|s| matches!(s, Statement::Fetched(_, Some(_)))).collect();
    assert_eq!(has_data, [true, true, false, true, false]);
}

#[test]
fn a_failure_is_repeated_until_the_job_ends() {
    let mut session = opened(0, 1);
    session.fail("oops".into());
    for _ in 0..2 {
        assert_eq!(sent(&mut session)[1..], [FromDriver::Fail("oops".into())]);
        session.on_opened(StatementId(0));
    }
    session.on_message(ToDriver::Ended(Outcome::Cancelled));
    assert_eq!(sent(&mut session), []);
}
