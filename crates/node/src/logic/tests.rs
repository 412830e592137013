//! The node's decisions, under a clock that the tests turn.

use stencil_protocol::MachineName;

use stencil_protocol::node::Driver;

use super::*;

const CONTROLLERS: [&str; 3] = ["a:1", "b:1", "c:1"];

struct Rig {
    node: Node,
    time_ms: u64,
}

impl Rig {
    /// A node with one running worker, led by `a:1` on call 0, with calls 1 and 2 on standby.
    fn led() -> Self {
        let node = Node::new(
            Hello {
                machine: MachineName("m".into()),
                incarnation: Incarnation(100),
                store: "127.0.0.1:1".parse().unwrap(),
                pid: 1,
                account: None,
                data_dir: String::new(),
                marks: Default::default(),
                workers: Vec::new(),
                packs: Vec::new(),
                drivers: Vec::new(),
                domain: Default::default(),
                is_leaving: false,
            },
            &CONTROLLERS.map(String::from),
            1,
        );
        let mut rig = Self { node, time_ms: 0 };
        assert_eq!(count(&rig.pass(TICK_MS), |action| matches!(action, Action::Dial(..))), 3);
        rig.node.on_worker_started(0, 10);
        rig.node.on_worker_answer(0);
        (0..3).for_each(|call| rig.node.on_connected(CallId(call)));
        rig.hear(0, ToNode::Welcome(Term(5), Timeouts::default()));
        rig.hear(1, ToNode::NotLeader(Some("a:1".into())));
        rig.hear(2, ToNode::NotLeader(None));
        rig
    }

    fn drain(&mut self) -> Vec<Action> {
        std::iter::from_fn(|| self.node.poll()).collect()
    }

    fn hear(&mut self, call: u64, message: ToNode) -> Vec<Action> {
        self.node.on_message(CallId(call), message);
        self.drain()
    }

    fn pass_with(&mut self, ms: u64, each_tick: impl Fn(&mut Node)) -> Vec<Action> {
        for _ in 0..ms / TICK_MS {
            self.time_ms += TICK_MS;
            self.node.on_tick(self.time_ms);
            each_tick(&mut self.node);
        }
        self.drain()
    }

    fn pass(&mut self, ms: u64) -> Vec<Action> {
        self.pass_with(ms, |_| {})
    }

    fn crash_worker(&mut self) -> Vec<Action> {
        self.node.on_worker_ended(0, WorkerEnd { how: "aborted".into(), ..WorkerEnd::default() });
        self.drain()
    }
}

fn count(actions: &[Action], wanted: impl Fn(&Action) -> bool) -> usize {
    actions.iter().filter(|action| wanted(action)).count()
}

fn is_routine(action: &Action) -> bool {
    matches!(action, Action::Send(_, FromNode::Heartbeat) | Action::TellWorker(_, Directive::Ping))
}

fn is_start(action: &Action) -> bool {
    matches!(action, Action::StartWorker(..))
}

fn healthy(node: &mut Node) {
    node.on_message(CallId(0), ToNode::Heartbeat(0));
    node.on_worker_answer(0);
}

#[test]
fn a_healthy_node_only_beats() {
    let actions = Rig::led().pass_with(10_000, healthy);
    assert!(actions.iter().all(is_routine), "{actions:?}");
    let beat = Action::Send(CallId(0), FromNode::Heartbeat);
    assert_eq!(count(&actions, |action| *action == beat), 50);
}

#[test]
fn samples_take_the_place_of_one_heartbeat() {
    let (mut rig, sample) = (Rig::led(), Sample::default());
    (0..2).for_each(|_| rig.node.on_sample(sample.clone()));
    let actions = rig.pass_with(10_000, healthy);
    let samples = Action::Send(CallId(0), FromNode::Samples(vec![sample; 2]));
    assert_eq!(count(&actions, |action| *action == samples), 1);
    assert_eq!(count(&actions, |action| matches!(action, Action::Send(..))), 50);
}

#[test]
fn a_silent_leader_is_kept_until_another_answers() {
    let mut rig = Rig::led();
    let actions = rig.pass(1000);
    assert!(actions.contains(&Action::Greet(CallId(1))));
    assert!(actions.contains(&Action::Greet(CallId(2))));
    assert!(!actions.contains(&Action::HangUp(CallId(0))));
    assert_eq!(
        rig.hear(2, ToNode::Welcome(Term(6), Timeouts::default())),
        [Action::HangUp(CallId(0)), Action::TellWorker(0, Directive::Leader("c:1".into()))]
    );
}

#[test]
fn a_deposed_leader_is_not_obeyed() {
    let mut rig = Rig::led();
    rig.pass(1000);
    assert_eq!(rig.hear(1, ToNode::Store(StoreOrder::Delete(Vec::new()))), []);
    assert_eq!(
        rig.hear(1, ToNode::Welcome(Term(4), Timeouts::default())),
        [Action::HangUp(CallId(1))]
    );
    rig.hear(2, ToNode::Welcome(Term(6), Timeouts::default()));
    assert_eq!(rig.hear(0, ToNode::Store(StoreOrder::Delete(Vec::new()))), []);
    assert_eq!(
        rig.hear(2, ToNode::Store(StoreOrder::Delete(Vec::new()))),
        [Action::Store(StoreOrder::Delete(Vec::new()))]
    );
}

#[test]
fn a_lower_term_that_goes_on_leading_alone_is_followed_with_new_workers() {
    // Each second, `b:1` welcomes the node again. The worker answers, and `a:1` may speak too.
    let seconds_until_followed = |is_contested: bool| {
        let mut rig = Rig::led();
        let mut call = CallId(1);
        (0..60).find(|_| {
            let mut actions = rig.pass_with(1000, |node| node.on_worker_answer(0));
            if is_contested {
                rig.hear(0, ToNode::Heartbeat(0));
            }
            for action in &actions {
                if let Action::Dial(id, to) = action
                    && to == "b:1"
                {
                    call = *id;
                }
            }
            rig.node.on_connected(call);
            actions = rig.hear(call.0, ToNode::Welcome(Term(1), Timeouts::default()));
            let is_followed = !actions.contains(&Action::HangUp(call));
            assert_eq!(actions.contains(&Action::KillWorker(0)), is_followed);
            is_followed
        })
    };
    assert_eq!([false, true].map(seconds_until_followed), [Some(15), None]);
}

#[test]
fn a_hint_is_followed_at_once_even_to_a_new_address() {
    let mut rig = Rig::led();
    rig.pass_with(100, healthy);
    assert_eq!(rig.hear(1, ToNode::Elected("b:1".into())), [Action::Greet(CallId(1))]);
    let actions = rig.hear(2, ToNode::NotLeader(Some("d:1".into())));
    assert_eq!(actions, [Action::Dial(CallId(3), "d:1".into())]);
}

#[test]
fn controllers_that_name_each_other_do_not_spin() {
    let mut rig = Rig::led();
    rig.pass_with(100, healthy);
    let mut actions = Vec::new();
    for _ in 0..10 {
        actions.extend(rig.hear(1, ToNode::NotLeader(Some("c:1".into()))));
        actions.extend(rig.hear(2, ToNode::NotLeader(Some("b:1".into()))));
    }
    assert_eq!(actions.len(), 2, "{actions:?}");
}

#[test]
fn store_news_reaches_a_controller_that_has_not_answered_yet() {
    let mut rig = Rig::led();
    rig.pass(1000);
    let (job, checkpoint, shard, field) = Default::default();
    let news = FromNode::Lost(PackId { job, checkpoint, shard, field });
    rig.node.on_store(&news);
    assert!(rig.drain().contains(&Action::Send(CallId(2), news)));
}

#[test]
fn a_node_that_is_cut_off_never_gives_up() {
    let mut rig = Rig::led();
    rig.pass(3_600_000);
    let actions = rig.pass(10_000);
    for address in CONTROLLERS {
        assert!(
            count(&actions, |action| matches!(action, Action::Dial(_, to) if to == address)) > 0
        );
    }
}

#[test]
fn a_pause_of_the_node_condemns_nobody() {
    let mut rig = Rig::led();
    rig.time_ms += 60_000;
    let actions = rig.pass(100);
    assert!(actions.iter().all(is_routine), "{actions:?}");
}

#[test]
fn a_worker_is_killed_for_a_long_silence_but_not_a_short_one() {
    let mut rig = Rig::led();
    let beat = |node: &mut Node| node.on_message(CallId(0), ToNode::Heartbeat(0));
    assert!(!rig.pass_with(2500, beat).contains(&Action::KillWorker(0)));
    let mut actions = rig.pass_with(1000, beat);
    actions.retain(|action| !is_routine(action) && *action != Action::InspectWorker(0));
    assert!(
        matches!(&actions[..], [
            Action::KillWorker(0),
            Action::Send(_, FromNode::WorkerEnded(..)),
            Action::Send(_, FromNode::Workers(left)),
        ] if left.is_empty()),
        "{actions:?}"
    );
    assert_eq!(rig.crash_worker(), [Action::StartWorker(0, Incarnation(102))]);
}

#[test]
fn workers_that_keep_dying_young_are_started_ever_more_slowly() {
    let mut rig = Rig::led();
    let mut delays = Vec::new();
    for _ in 0..6 {
        let (before, mut actions) = (rig.time_ms, rig.crash_worker());
        while count(&actions, is_start) == 0 {
            actions = rig.pass(TICK_MS);
        }
        delays.push(rig.time_ms - before);
        rig.node.on_worker_started(0, 11);
    }
    assert_eq!(delays, [0, 0, 0, 100, 200, 400]);
    rig.pass_with(3000, healthy);
    assert_eq!(count(&rig.crash_worker(), is_start), 1);
}

#[test]
fn a_crash_with_no_leader_is_reported_to_the_next() {
    let mut rig = Rig::led();
    rig.node.on_closed(CallId(0));
    rig.crash_worker();
    rig.pass(100);
    assert_eq!(rig.hear(1, ToNode::Elected("b:1".into())), [Action::Greet(CallId(1))]);
    let actions = rig.hear(1, ToNode::Welcome(Term(6), Timeouts::default()));
    assert!(matches!(actions[..], [Action::Send(CallId(1), FromNode::WorkerEnded(..))]));
}

#[test]
fn a_driver_that_lost_the_cluster_is_run_again() {
    let start = || {
        ToNode::StartDriver(DriverStart {
            job: JobId(1),
            incarnation: Incarnation(7),
            name: "j".into(),
            driver: Driver { files: vec![], command: vec![] },
            has_finished: false,
            umask: None,
            variables: None,
        })
    };
    let refused = DriverEnd::Exited(3, String::new());
    let report = |end| [Action::Send(CallId(0), FromNode::DriverEnded(JobId(1), end))];
    let mut rig = Rig::led();
    assert_eq!(rig.hear(0, start()).len(), 1);
    assert_eq!(rig.hear(0, start()), []);
    rig.node.on_driver_ended(JobId(1), refused.clone());
    assert_eq!(rig.drain(), report(refused.clone()));

    rig.hear(0, start());
    rig.pass(1000);
    rig.node.on_driver_ended(JobId(1), refused);
    assert_eq!(rig.drain(), report(DriverEnd::Killed));
}

#[test]
fn a_node_that_is_turned_away_asks_only_once_a_second() {
    let mut rig = Rig::led();
    rig.hear(0, ToNode::Rejected("the name is taken".into()));
    let is_redial = |action: &Action| matches!(action, Action::Dial(_, to) if to == "a:1");
    let hint = |node: &mut Node| node.on_message(CallId(1), ToNode::Elected("a:1".into()));
    assert_eq!(count(&rig.pass_with(900, hint), is_redial), 0);
    assert_eq!(count(&rig.pass(200), is_redial), 1);
}

#[test]
fn a_new_leader_hears_of_a_driver_that_ended_since_its_hello() {
    let driver = Driver { files: vec![], command: vec![] };
    let mut rig = Rig::led();
    let incarnation = Incarnation(7);
    rig.hear(
        0,
        ToNode::StartDriver(DriverStart {
            job: JobId(1),
            incarnation,
            name: "j".into(),
            driver,
            has_finished: false,
            umask: None,
            variables: None,
        }),
    );
    assert!(rig.pass(1100).contains(&Action::Greet(CallId(1))));
    rig.node.on_driver_ended(JobId(1), DriverEnd::Killed);
    let report = FromNode::DriverEnded(JobId(1), DriverEnd::Killed);
    assert!(
        rig.hear(1, ToNode::Welcome(Term(6), Timeouts::default()))
            .contains(&Action::Send(CallId(1), report))
    );
}

#[test]
fn a_confirmation_is_answered_once_the_store_has_looked_and_only_to_the_leader_that_asked() {
    let (mut rig, id) = (Rig::led(), ConfirmationId(1));
    let ask = |rig: &mut Rig, call| match rig.hear(call, ToNode::ReplicaConfirmation(id))[..] {
        [Action::Store(StoreOrder::Confirm(check))] => check,
        ref other => panic!("{other:?}"),
    };
    let first = ask(&mut rig, 0);
    rig.pass(1000);
    rig.hear(2, ToNode::Welcome(Term(6), Timeouts::default()));
    let second = ask(&mut rig, 2);
    for (check, call) in [(first, 0), (second, 2)] {
        rig.node.on_store(&FromNode::Present(check));
        assert_eq!(rig.drain(), [Action::Send(CallId(call), FromNode::Present(id))]);
    }
}

#[test]
fn a_node_looks_for_every_controller_that_a_leader_has_listed() {
    let mut rig = Rig::led();
    let list = |names: [&str; 3]| ToNode::Controllers(names.map(String::from).into());
    rig.hear(1, list(["b:1", "x:1", "y:1"]));
    assert_eq!(rig.node.controllers(), CONTROLLERS, "only the leader is believed");
    for number in 0..100 {
        assert_eq!(rig.hear(0, list(["a:1", "d:1", &format!("gone:{number}")])), []);
    }
    rig.hear(0, list(["a:1", "d:1", "e:1"]));
    rig.hear(0, list(CONTROLLERS));
    let known = rig.node.controllers();
    assert!(known.starts_with(&CONTROLLERS.map(String::from)) && known.len() <= 32, "{known:?}");
    let actions = rig.pass(1000);
    for new in ["d:1", "e:1"] {
        assert_eq!(count(&actions, |it| matches!(it, Action::Dial(_, to) if to == new)), 1);
    }
}

#[test]
fn the_next_leader_is_sent_the_prints_that_none_has_taken() {
    let mut rig = Rig::led();
    let print = |rig: &mut Rig, text: &str| rig.node.on_printed(Printer::Worker(0), text.into());
    print(&mut rig, "taken");
    print(&mut rig, "sent in vain");
    rig.hear(0, ToNode::PrintsTaken(1));
    rig.node.on_closed(CallId(0));
    print(&mut rig, "with no leader");
    rig.hear(1, ToNode::Elected("b:1".into()));
    let actions = rig.hear(1, ToNode::Welcome(Term(6), Timeouts::default()));
    let sent = actions.iter().filter_map(|action| match action {
        Action::Send(CallId(1), FromNode::Printed(_, _, text)) => Some(text.as_str()),
        _ => None,
    });
    assert_eq!(sent.collect::<Vec<_>>(), ["sent in vain", "with no leader"]);
}

#[test]
fn a_node_that_is_told_to_stop_waits_for_silent_controllers_but_not_for_stopped_ones() {
    let mut rig = Rig::led();
    rig.node.on_notice();
    assert!(!rig.pass(LEAVING_MS_MAX - 1000).contains(&Action::Stop));
    assert!(rig.pass(1000).contains(&Action::Stop));

    let mut rig = Rig::led();
    rig.node.on_notice();
    let refuse = |node: &mut Node| (0..1000).for_each(|call| node.on_closed(CallId(call)));
    assert!(rig.pass_with(3100, refuse).contains(&Action::Stop));
}

#[test]
fn the_next_leader_hears_of_a_drivers_success_too() {
    let mut rig = Rig::led();
    rig.node.drivers.start(JobId(1));
    rig.node.on_driver_ended(JobId(1), DriverEnd::Exited(0, String::new()));
    rig.hear(1, ToNode::Elected("b:1".into()));
    let told = rig.hear(1, ToNode::Welcome(Term(6), Timeouts::default()));
    assert!(told.contains(&Action::Send(CallId(1), FromNode::DriverSucceeded(JobId(1)))));
}

#[test]
fn a_leader_that_announces_slower_heartbeats_is_suspected_that_much_later() {
    let ms_until_suspected = |extra_ms| {
        let mut rig = Rig::led();
        rig.hear(0, ToNode::Heartbeat(extra_ms));
        while !rig.node.search.is_searching(rig.node.now_ms) {
            rig.pass_with(TICK_MS, |node| node.on_worker_answer(0));
        }
        rig.time_ms - TICK_MS
    };
    assert_eq!([0, 800].map(ms_until_suspected), [600, 1400]);
}
