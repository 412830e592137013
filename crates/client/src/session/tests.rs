use bytes::Bytes;
use stencil_model::{AnswerChunk, Arg, Block, Body, Fingerprint, StatementId};
use stencil_protocol::client::{Bookmark, RUN_AHEAD_MAX};
use stencil_protocol::record::{Entry, encode_answer};

use super::*;

const FIELD: FieldId = FieldId(0);

/// A block that makes one value.
fn block() -> Statement {
    Statement::Block(Block { body: Body { ops: Vec::new(), registers: 1 }, ..Block::default() })
}

fn opened(blocks: u64) -> Session {
    let mut session = Session::default();
    session.on_opened(Arc::default());
    (0..blocks).for_each(|_| session.issue(block()));
    session
}

/// The session of a driver that is run again, with the record of these statements. Their values
/// count up from 10.
fn run_again(statements: &[Statement]) -> Session {
    let (mut record, mut values) = (Vec::new(), (10_u64..).map(Scalar::from));
    for statement in statements {
        let made = usize::from(matches!(statement, Statement::Block(_)));
        let entry = Entry::new(statement, values.by_ref().take(made));
        record.extend(entry.header().iter().chain(&entry.bytes));
    }
    let value = ValueId(values.next().unwrap().u64() - 10);
    let end = Bookmark { value, record: record.len() as u64, ..Bookmark::default() };
    let (mut session, logged) = (Session::default(), StatementId(statements.len() as u64));
    session.on_opened(Arc::new(Past { logged, end, ..Past::default() }));
    assert_eq!(sent(&mut session), [FromDriver::Watch(value), FromDriver::ReadRecord(0)]);
    assert!(!session.has_room());
    for (offset, part) in (0..).step_by(5).zip(record.chunks(5)) {
        session.on_message(ToDriver::Record(offset, Bytes::copy_from_slice(part)));
    }
    session
}

fn answer(pieces: &Pieces, is_last: bool) -> Statement {
    Statement::Fetched(AnswerChunk { is_first: true, is_last, bytes: encode_answer(FIELD, pieces) })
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
    let mut session = opened(5);
    session.count();
    sent(&mut session);
    hear(&mut session, 3, 2, 0, &[10, 11]);
    session.on_closed();
    session.fetch(FIELD, None);
    assert_eq!(sent(&mut session), []);

    session.on_opened(Arc::new(Past { logged: StatementId(4), ..Past::default() }));
    let expected = [
        FromDriver::Watch(ValueId(2)),
        FromDriver::Issue(StatementId(3), vec![block(); 2]),
        FromDriver::AskTraffic,
        FromDriver::Fetch { after: StatementId(5), field: FIELD, partitions: None },
    ];
    assert_eq!(sent(&mut session), expected);
    assert!(!session.is_catching_up(), "what it logged itself is nobody else's");
}

#[test]
fn progress_never_falls_and_a_changed_value_is_not_believed() {
    let mut session = opened(5);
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
    let mut session = run_again(&[block(), block()]);
    session.issue(block());
    assert!(session.is_catching_up());
    assert_eq!([0, 1].map(|id| session.value(ValueId(id))), [Some(10_u64.into()), None]);
    session.issue(block());
    assert!(!session.is_catching_up() && session.is_settled());
    assert_eq!(session.value(ValueId(1)), Some(11_u64.into()));
    session.issue(block());
    assert_eq!(sent(&mut session), [FromDriver::Issue(StatementId(2), vec![block()])]);
}

#[test]
fn a_driver_that_diverges_is_refused_and_sends_nothing() {
    let mut session = run_again(&[block(), block()]);
    session.issue(block());
    let Statement::Block(recorded) = block() else { unreachable!() };
    let fingerprint = Fingerprint { data: 1, ..recorded.fingerprint };
    session.issue(Statement::Block(Block { fingerprint, ..recorded }));
    assert!(matches!(session.end(), Some(End::Refused(Refusal::Invalid(_)))));
    assert_eq!((session.value(ValueId(1)), sent(&mut session)), (None, Vec::new()));
}

#[test]
fn a_recorded_fetch_is_answered_here_unless_its_last_chunk_is_missing() {
    let [void, whole] = ["void", "whole"].map(|text| vec![piece(0, text)]);
    let mut session =
        run_again(&[answer(&void, false), answer(&whole, true), block(), answer(&void, false)]);
    session.fetch(FIELD, None);
    assert_eq!(session.fetched(), Some(whole));
    session.issue(block());
    session.fetch(FIELD, None);
    assert_eq!(
        sent(&mut session),
        [FromDriver::Fetch { after: StatementId(4), field: FIELD, partitions: None }]
    );
}

#[test]
fn a_job_that_finishes_lets_its_driver_catch_up_first() {
    let mut session = run_again(&[block(), Statement::Finish]);
    session.on_message(ToDriver::Ended(Outcome::Finished));
    session.issue(block());
    assert_eq!((session.value(ValueId(0)), session.end()), (Some(10_u64.into()), None));
    session.issue(Statement::Finish);
    assert!(session.is_finished());
}

#[test]
fn a_value_that_the_driver_knows_is_sent_as_a_literal() {
    let mut session = opened(2);
    hear(&mut session, 2, 1, 0, &[10]);
    let with = |args: [Arg; 2]| Statement::Block(Block { args: args.into(), ..Block::default() });
    session.issue(with([0, 1].map(|id| Arg::Value(ValueId(id)))));
    let expected = with([Arg::Literal(10_u64.into()), Arg::Value(ValueId(1))]);
    assert_eq!(sent(&mut session)[1..], [FromDriver::Issue(StatementId(2), vec![expected])]);
}

#[test]
fn run_ahead_is_bounded_in_statements_and_in_bytes() {
    let mut session = opened(RUN_AHEAD_MAX + 1);
    sent(&mut session);
    hear(&mut session, RUN_AHEAD_MAX, 0, 0, &[]);
    assert_eq!((session.has_room(), session.unsent()), (false, 1));
    hear(&mut session, RUN_AHEAD_MAX, 2, 0, &[]);
    assert_eq!(sent(&mut session), [FromDriver::Issue(StatementId(RUN_AHEAD_MAX), vec![block()])]);
    assert!(session.has_room());

    let mut session = opened(0);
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
        let (mut session, at) = (opened(1), StatementId(1));
        session.fetch(FIELD, None);
        sent(&mut session);
        session.on_message(ToDriver::Fetched {
            after: at,
            pieces: vec![piece(2, "c"), piece(0, "a")],
            is_last: false,
        });
        session.on_message(ToDriver::Fetched {
            after: StatementId(0),
            pieces: vec![piece(7, "stale")],
            is_last: true,
        });
        assert!(session.fetched().is_none() && !session.has_room());
        assert_eq!(sent(&mut session), [FromDriver::Taken(1)]);
        session.on_message(ToDriver::Fetched {
            after: at,
            pieces: vec![piece(1, "b"), piece(2, "c")],
            is_last: true,
        });
        let whole = vec![piece(0, "a"), piece(1, "b"), piece(2, "c")];
        assert_eq!(session.fetched(), Some(whole.clone()));

        session.issue(next.clone());
        let record = is_recorded.then_some(answer(&whole, true));
        let expected = FromDriver::Issue(at, record.into_iter().chain([next]).collect());
        assert_eq!(sent(&mut session), [expected]);
    }
}

#[test]
fn a_failure_is_repeated_until_the_job_ends() {
    let mut session = opened(1);
    session.fail("oops".into());
    for _ in 0..2 {
        assert_eq!(sent(&mut session)[1..], [FromDriver::Fail("oops".into())]);
        session.on_opened(Arc::default());
    }
    session.on_message(ToDriver::Ended(Outcome::Cancelled));
    assert_eq!(sent(&mut session), []);
}

#[test]
fn each_leader_is_told_once_which_value_the_driver_waits_for() {
    let (mut session, value) = (opened(1), ValueId(0));
    for _ in 0..2 {
        assert_eq!(session.await_value(value), None);
        assert_eq!(sent(&mut session).last(), Some(&FromDriver::Await { value }));
        assert_eq!(sent(&mut session), []);
        session.on_opened(Arc::default());
    }
}
