use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{any_port, any_port_apart, cluster, pattern};
use crate::{BULK_FRAME_BYTES, BulkKey, BulkReceiver, BulkSender};
use crate::{Connection, Error, Frame, Listener, Outbox, Service, connect, connect_within};

/// More than the kernel buffers for a peer that does not read.
const BIG: usize = 48 << 20;
const MOMENT: Duration = Duration::from_millis(10);

async fn pair() -> (Connection, Connection) {
    let access = cluster();
    let mut listener = Listener::bind(any_port(), &access).await.unwrap();
    let addr = listener.local_addr().to_string();
    (connect(&addr, &access, Service::Store).await.unwrap(), listener.accept().await)
}

#[tokio::test]
async fn frames_arrive_in_order_and_then_the_end() {
    let (mut a, mut b) = pair().await;
    a.queue(Frame::encode("first").unwrap()).unwrap();
    a.send_bytes(&[]).await.unwrap();
    a.send(&(7_u8, 8_u8)).await.unwrap();
    a.send(&u64::MAX).await.unwrap();
    drop(a);
    assert_eq!(b.recv::<String>().await.unwrap(), "first");
    assert!(b.recv_bytes().await.unwrap().is_empty());
    assert!(matches!(b.recv::<u8>().await, Err(Error::Decode(_))));
    assert_eq!(b.recv::<u64>().await.unwrap(), u64::MAX);
    assert!(matches!(b.recv_bytes().await, Err(Error::Closed)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn big_frames_cross_in_both_directions_at_once() {
    let (a, b) = pair().await;
    let mut tasks = JoinSet::new();
    for (mut sender, mut receiver) in [a.split(), b.split()] {
        tasks.spawn(async move { sender.send_bytes(&pattern(BIG)).await.unwrap() });
        tasks.spawn(async move { assert!(receiver.recv_bytes().await.unwrap() == pattern(BIG)) });
    }
    tasks.join_all().await;
}

#[tokio::test]
async fn cancelled_flushes_and_receives_lose_nothing() {
    let (mut a, mut b) = pair().await;
    a.queue(Frame::from_bytes(&pattern(BIG)).unwrap()).unwrap();
    let mut cancellations = 0;
    let received = loop {
        let _ = timeout(MOMENT, a.flush()).await;
        match timeout(MOMENT, b.recv_bytes()).await {
            Ok(received) => break received.unwrap(),
            Err(_) => cancellations += 1,
        }
    };
    assert!(cancellations > 0 && received == pattern(BIG));
}

#[tokio::test]
async fn a_torn_frame_ends_the_connection() {
    let (mut a, mut b) = pair().await;
    timeout(MOMENT, a.send_bytes(&pattern(BIG))).await.unwrap_err();
    a.send(&1).await.unwrap_err();
    assert!(matches!(b.recv_bytes().await, Err(Error::Closed)));
}

#[tokio::test]
async fn both_ends_enforce_the_frame_limit() {
    let (mut a, mut b) = pair().await;
    b.set_frame_limit(10);
    let too_large = |error| matches!(error, Error::FrameTooLarge { len: 11, limit: 10 });
    assert!(too_large(b.send_bytes(&[0; 11]).await.unwrap_err()));
    assert!(too_large(b.send(&[0_u8; 11]).await.unwrap_err()));
    a.send_bytes(&[0; 10]).await.unwrap();
    a.send_bytes(&[0; 11]).await.unwrap();
    assert_eq!(b.recv_bytes().await.unwrap().len(), 10);
    assert!(too_large(b.recv_bytes().await.unwrap_err()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_controller_may_send_a_frame_that_holds_all_of_a_jobs_code() {
    let (access, large) = (cluster(), vec![0; crate::DEFAULT_FRAME_LIMIT + 1]);
    let mut listener = Listener::bind(any_port(), &access).await.unwrap();
    for service in [Service::Client, Service::Worker] {
        let mut peer = connect(&listener.local_addr().to_string(), &access, service).await.unwrap();
        let mut controller = listener.accept().await;
        let (_, received) =
            tokio::try_join!(controller.send_bytes(&large), peer.recv_bytes()).unwrap();
        assert_eq!(received.len(), large.len());
        assert!(matches!(peer.send_bytes(&large).await, Err(Error::FrameTooLarge { .. })));
        peer.set_frame_limit(usize::MAX);
        tokio::select! {
            biased;
            it = controller.recv_bytes() => assert!(matches!(it, Err(Error::FrameTooLarge { .. }))),
            _ = peer.send_bytes(&large) => panic!("the controller has read it"),
        }
    }
}

#[tokio::test]
async fn an_outbox_sends_everything_before_it_ends() {
    let (a, mut b) = pair().await;
    let (sender, _receiver) = a.split();
    let outbox = Outbox::spawn(sender, 1 << 20);
    assert!((0..50_000_u32).all(|number| outbox.send(&number)));
    drop(outbox);
    for number in 0..50_000 {
        assert_eq!(b.recv::<u32>().await.unwrap(), number);
    }
    assert!(matches!(b.recv_bytes().await, Err(Error::Closed)));
}

#[tokio::test]
async fn an_outbox_disconnects_a_peer_only_once_it_stops_reading() {
    let (a, mut b) = pair().await;
    let (sender, mut receiver) = a.split();
    let reader = tokio::spawn(async move { receiver.recv_bytes().await });
    let outbox = Outbox::spawn(sender, 1 << 20);
    let frame = Frame::from_bytes(&pattern(100_000)).unwrap();
    for _ in 0..100 {
        assert!(outbox.push(frame.clone()));
        b.recv_bytes().await.unwrap();
    }
    while outbox.push(frame.clone()) {
        assert!(outbox.backlog() <= 1 << 20);
        tokio::task::yield_now().await;
    }
    assert!(outbox.is_closed());
    reader.await.unwrap().unwrap_err();
    while let Ok(payload) = b.recv_bytes().await {
        assert!(payload == frame.payload());
    }
}

#[tokio::test]
async fn a_silent_listener_times_out() {
    let silent = std::net::TcpListener::bind(any_port()).unwrap();
    let addr = silent.local_addr().unwrap().to_string();
    let outcome = connect_within(&addr, &cluster(), Service::Raft, MOMENT).await;
    assert!(matches!(outcome, Err(Error::TimedOut(MOMENT))));
}

#[tokio::test]
async fn a_port_can_be_reopened_at_once_but_not_shared() {
    let access = cluster();
    let first = Listener::bind(any_port_apart(0), &access).await.unwrap();
    let addr = first.local_addr();
    assert!(matches!(Listener::bind(addr, &access).await, Err(Error::Bind { .. })));
    drop(first);
    Listener::bind(addr, &access).await.unwrap();
}

#[tokio::test]
async fn a_bulk_frame_reaches_several_receivers_and_the_other_direction_still_works() {
    let (key, mut pairs) = (BulkKey::random().unwrap(), Vec::new());
    for _ in 0..2 {
        let (mut a, mut b) = pair().await;
        a.send(&key).await.unwrap();
        let receiver = BulkReceiver::new(&b.recv().await.unwrap());
        pairs.push((a, b, receiver));
    }
    let mut sender = BulkSender::new(key);
    for len in [1, BULK_FRAME_BYTES, 0, 70_000] {
        let payload = pattern(len);
        let frame = sender.seal(&payload);
        for (a, b, receiver) in &mut pairs {
            let (sent, received) = tokio::join!(frame.send(a), receiver.recv(b));
            assert!(sent.is_ok() && received.unwrap() == payload);
        }
    }
    for (mut a, mut b, mut receiver) in pairs {
        b.send(&7_u8).await.unwrap();
        assert_eq!(a.recv::<u8>().await.unwrap(), 7);
        drop(a);
        assert!(matches!(receiver.recv(&mut b).await, Err(Error::Closed)));
    }
}

#[tokio::test]
async fn a_bulk_frame_that_is_repeated_out_of_turn_or_of_another_key_is_refused() {
    for case in ["repeated", "out of turn", "of another key"] {
        let ((mut a, mut b), key) = (pair().await, BulkKey::random().unwrap());
        let mut receiver = BulkReceiver::new(&key);
        let mut sender = BulkSender::new(key);
        let first = sender.seal(b"first");
        first.send(&mut a).await.unwrap();
        assert_eq!(receiver.recv(&mut b).await.unwrap(), b"first");
        match case {
            "repeated" => first.send(&mut a).await.unwrap(),
            _ => {
                if case == "of another key" {
                    sender = BulkSender::new(BulkKey::random().unwrap());
                }
                sender.seal(b"skipped");
                sender.seal(b"next").send(&mut a).await.unwrap();
            }
        }
        assert!(matches!(receiver.recv(&mut b).await, Err(Error::Garbage(_))), "{case}");
    }
}
