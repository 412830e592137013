use bytes::Bytes;
use stencil_model::{Arg, Block, Body, FieldId, Fingerprint, Indices, PartitionId};
use stencil_protocol::client::{Bookmark, PAGES_AHEAD_MAX, RUN_AHEAD_MAX, WithheldAnswer};
use stencil_protocol::record::{Entry, padded_end};

use super::*;

const FIELD: FieldId = FieldId(0);
const PAGE: u64 = 1000;

fn all() -> Selection {
    Selection::whole(FIELD, None)
}

fn fetch_after(statements: u64) -> FromDriver {
    FromDriver::Fetch(Fetch { after: StatementId(statements), selection: all() })
}

fn part(after: u64, pieces: Pieces, is_last: bool) -> ToDriver {
    let slices = pieces.into_iter().flat_map(Slice::split).collect();
    ToDriver::Fetched { after: StatementId(after), slices, is_last }
}

/// A block that makes one value.
fn block() -> Statement {
    Statement::Block(Block { body: Body { ops: Vec::new(), registers: 1 }, ..Block::default() })
}

fn opened(blocks: u64) -> Session {
    let mut session = Session::default();
    session.on_opened(Arc::new(Past { record_page_bytes: PAGE, ..Past::default() }));
    (0..blocks).for_each(|_| session.issue(block()));
    session
}

/// The session of a driver that is run again, with the record of these statements. Their values
/// count up from 10.
fn run_again(statements: &[Statement]) -> Session {
    let (mut record, mut values) = (Vec::new(), (10_u64..).map(Scalar::from));
    for statement in statements {
        if let Statement::Fetched(Answer::Included(entries)) = statement {
            record.extend(entries);
            continue;
        }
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
    let mut entry = answer_parts(&all(), pieces).concat();
    entry[1] = if is_last { 3 } else { 1 };
    Statement::Fetched(Answer::Included(entry.into()))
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
        ..Progress::default()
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
    session.fetch(all());
    assert_eq!(sent(&mut session), []);

    session.on_opened(Arc::new(Past { logged: StatementId(4), ..Past::default() }));
    let expected = [
        FromDriver::Watch(ValueId(2)),
        FromDriver::Issue(StatementId(3), vec![block(); 2]),
        FromDriver::AskTraffic,
        fetch_after(5),
    ];
    assert_eq!(sent(&mut session), expected);
    assert!(!session.is_catching_up(), "what it logged itself is nobody else's");
}

#[test]
fn progress_never_falls_and_a_changed_value_is_not_believed() {
    let mut session = opened(5);
    hear(&mut session, 5, 3, 0, &[10, 11, 12]);
    hear(&mut session, 0, 1, 2, &[12, 13]);
    assert_eq!((session.iterations, session.end()), (Iteration(3), None));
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
    session.fetch(all());
    assert_eq!(session.fetched(), Some(whole));
    session.issue(block());
    session.fetch(all());
    assert_eq!(sent(&mut session), [fetch_after(4)]);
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
    let upload = Statement::Upload(
        FIELD,
        vec![stencil_model::Slice::whole(piece(0, vec![0; RUN_AHEAD_BYTES_MAX / 2]))],
    );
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
        session.fetch(all());
        sent(&mut session);
        session.on_message(part(1, vec![piece(2, "c"), piece(0, "a")], false));
        session.on_message(part(0, vec![piece(7, "stale")], true));
        assert!(session.fetched().is_none() && !session.has_room());
        assert_eq!(sent(&mut session), [FromDriver::Taken(1)]);
        session.on_message(part(1, vec![piece(1, "b"), piece(2, "c")], true));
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

#[test]
fn a_driver_that_is_run_again_must_fetch_the_same_items() {
    let mut session = run_again(&[answer(&vec![piece(0, "a")], true), block()]);
    session.fetch(Selection { indices: vec![Indices { range: 0..1, step: 1 }], ..all() });
    assert!(matches!(session.end(), Some(End::Refused(Refusal::Invalid(_)))));
}

fn hear_stored(session: &mut Session, committed: u64, withheld_page: u64) {
    let (accepted, committed) = (StatementId(committed), StatementId(committed));
    let progress = Progress { accepted, committed, withheld_page, ..Progress::default() };
    session.on_message(ToDriver::Progress(progress));
}

/// The numbers and the joined bytes of the pages that the session has to send.
fn pages(session: &mut Session) -> (Vec<u64>, Vec<u8>) {
    let page = |message| match message {
        FromDriver::Page { number, bytes } => Some((number, bytes)),
        _ => None,
    };
    let (numbers, pages): (_, Vec<_>) = sent(session).into_iter().filter_map(page).unzip();
    (numbers, pages.concat())
}

#[test]
fn a_large_answer_is_sent_in_pages_and_holds_the_driver_back_only_beyond_its_memory() {
    let (mut session, large) = (opened(0), vec![piece(0, vec![7; 19 * PAGE as usize])]);
    session.set_memory_limit(10 * PAGE * WITHHELD_MEMORY_PARTS);
    session.fetch(all());
    session.on_message(part(0, large.clone(), true));
    session.issue(Statement::Block(Block::default()));
    let entries = answer_parts(&all(), &large).concat();
    let digest = xxhash_rust::xxh3::xxh3_64(&entries);
    let withheld = Answer::Withheld { selection: all(), bytes: entries.len() as u64, digest };
    let FromDriver::Issue(_, statements) = sent(&mut session).remove(1) else { panic!() };
    assert_eq!(statements[0], Statement::Fetched(withheld));

    hear_stored(&mut session, 1, 0);
    assert!(!session.has_room());
    let (numbers, mut bytes) = pages(&mut session);
    assert!(numbers.into_iter().eq(0..PAGES_AHEAD_MAX));
    hear_stored(&mut session, 1, 12);
    assert!(session.has_room());
    bytes.extend(pages(&mut session).1);
    assert_eq!((&bytes[..entries.len()], bytes.len() as u64), (&entries[..], 20 * PAGE));

    session.on_opened(Arc::default());
    assert!(pages(&mut session).0.into_iter().eq(12..20), "a new leader has none of them");
}

#[test]
fn a_new_driver_fetches_lost_answers_again_unless_they_are_stored_first() {
    let large = vec![piece(0, vec![7; PAGE as usize])];
    let bytes = answer_parts(&all(), &large).concat().len() as u64;
    let lost = |after, start| WithheldAnswer {
        fetch: Fetch { after: StatementId(after), selection: all() },
        place: start..padded_end(start + bytes, PAGE),
        digest: withheld::digest_of(&answer_parts(&all(), &large)),
    };
    let withheld = vec![lost(1, 100), lost(3, 2100), lost(5, 4100)];
    let mut session = Session::default();
    session.on_opened(Arc::new(Past { record_page_bytes: PAGE, withheld, ..Past::default() }));
    assert_eq!(sent(&mut session)[1..], [fetch_after(1)]);
    hear_stored(&mut session, 0, 2);
    session.on_message(part(1, vec![piece(0, "stale")], true));
    assert_eq!(sent(&mut session), [fetch_after(3)]);
    session.on_message(part(3, large, true));
    let (numbers, sent_bytes) = pages(&mut session);
    assert_eq!((numbers, sent_bytes.len()), (vec![2, 3], 1900));
    assert!(!session.has_room() && session.fetched().is_none());

    session.on_message(part(5, vec![piece(0, vec![8; PAGE as usize])], true));
    assert_eq!(sent(&mut session), [FromDriver::Fail(OTHER_ANSWER.into())]);
}

#[test]
fn a_driver_goes_on_only_with_a_log_that_has_all_that_it_was_told() {
    let [one, two, three, four] = [1, 2, 3, 4].map(StatementId);
    let reconnect = |logged| {
        let mut session = opened(2);
        session.fetch(all());
        session.on_message(part(2, vec![piece(0, "a")], true));
        (0..2).for_each(|_| session.issue(block()));
        let values = vec![Scalar::from(0_u64); 2];
        let told = Progress { accepted: four, committed: three, ..Progress::default() };
        session.on_message(ToDriver::Progress(Progress { values, withheld_page: 2, ..told }));
        session.on_closed();
        session.check_log(logged);
        session.on_opened(Arc::default());
        (sent(&mut session).pop(), session.end().cloned())
    };
    let same = Logged { accepted: four, committed: three, withheld_page: Some(2) };
    let later = Logged { accepted: StatementId(5), committed: four, withheld_page: None };
    for logged in [same, later, Logged { committed: two, ..same }] {
        assert!(
            matches!(reconnect(logged), (Some(FromDriver::Issue(first, _)), None) if first == four)
        );
    }
    for logged in [
        Logged { accepted: three, ..same },
        Logged { committed: one, ..same },
        Logged { withheld_page: Some(1), ..same },
    ] {
        assert!(
            matches!(reconnect(logged), (None, Some(End::Refused(why))) if why.to_string().contains(UNDONE))
        );
    }
}
