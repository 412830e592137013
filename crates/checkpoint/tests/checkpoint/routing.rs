//! Where a worker's pieces go, and which of them a store takes.

use proptest::prelude::*;
use stencil_checkpoint::{
    Claim, Copysets, Delivery, Manifest, MemoryDisk, Offer, Router, Store, Transfer,
};
use stencil_model::{FieldId, PartitionId};
use stencil_protocol::worker::ShardWrite;

use crate::{JOB, address, large_state, machine, pack_id};

const PIECES: usize = 12;

/// The order of a worker with a large state, on a ring of so many machines.
fn order(machines: u16) -> ShardWrite {
    let mut sets = Copysets::new((0..machines).map(|it| (machine(it), address(it)))).unwrap();
    sets.cut(large_state());
    let mut manifest = Manifest::new(JOB, 0);
    manifest.mark_written(FieldId(0));
    manifest.begin(&sets, [(&machine(0), [PartitionId(0)])], 0).1.remove(0).unwrap()
}

/// Runs a save in which `answer` gives each transfer's time and outcome. Returns when it ended, and the
/// transfers that made a copy.
fn save(
    write: &ShardWrite,
    mut answer: impl FnMut(Transfer) -> (u64, Delivery),
) -> (u64, Vec<Transfer>) {
    save_by_the_clock(write, |transfer, _| answer(transfer))
}

/// The same, where `answer` is also told when the transfer begins.
fn save_by_the_clock(
    write: &ShardWrite,
    mut answer: impl FnMut(Transfer, u64) -> (u64, Delivery),
) -> (u64, Vec<Transfer>) {
    let mut router = Router::new(write, [1000; PIECES], 0);
    let (mut now_ms, mut running, mut stored) = (0, Vec::new(), Vec::new());
    while !router.is_over() {
        while let Some(transfer) = router.next(now_ms) {
            assert!(!router.is_done(transfer.piece));
            let is_held = |from| {
                stored.iter().any(|it: &Transfer| (it.piece, it.to) == (transfer.piece, from))
            };
            assert!(transfer.from.is_none_or(is_held));
            let (time_ms, outcome) = answer(transfer, now_ms);
            running.push((now_ms + time_ms, transfer, outcome));
        }
        now_ms = running
            .iter()
            .map(|it| it.0)
            .chain(router.wake_at_ms(now_ms))
            .min()
            .expect("it is stuck");
        assert!(now_ms < 100_000_000, "it goes on for ever");
        for (_, transfer, outcome) in running.extract_if(.., |it| it.0 == now_ms) {
            stored.extend((outcome == Delivery::Stored).then_some(transfer));
            router.on_outcome(transfer, &outcome, now_ms);
        }
        running.retain(|it| !router.is_done(it.1.piece));
    }
    (now_ms, stored)
}

fn holders(stored: &[Transfer], piece: usize) -> u32 {
    stored.iter().filter(|it| it.piece == piece).fold(0, |all, it| all | 1 << it.to)
}

#[test]
fn among_equal_stores_each_piece_has_three_copies_and_one_is_at_home() {
    for machines in [3, 4, 7, 100] {
        let (_, stored) = save(&order(machines), |it| match it.from {
            None => (100, Delivery::Stored),
            Some(_) => (1, Delivery::SourceBusy),
        });
        assert_eq!(stored.len(), 3 * PIECES);
        assert!((0..PIECES).all(|piece| holders(&stored, piece) & 1 == 1));
    }
}

#[test]
fn a_worker_with_a_slow_link_sends_little_more_than_its_state() {
    let is_over_link = |it: &Transfer| it.from.is_none() && it.to != 0;
    let (_, stored) =
        save(&order(9), |it| (if is_over_link(&it) { 1000 } else { 100 }, Delivery::Stored));
    assert!(stored.iter().filter(|it| is_over_link(it)).count() <= PIECES + 2);
}

#[test]
fn a_tiny_piece_that_is_quick_does_not_make_a_large_one_late() {
    let mut router = Router::new(&order(9), [1 << 20, 100], 0);
    let transfers = Vec::from_iter(std::iter::from_fn(|| router.next(0)));
    for &tiny in transfers.iter().filter(|it| it.piece == 1) {
        router.on_outcome(tiny, &Delivery::Stored, 10);
    }
    assert_eq!((transfers.len(), router.next(5_000)), (6, None));
}

#[test]
fn no_hung_store_delays_a_save_much_even_the_workers_own() {
    let (usual_ms, _) = save(&order(9), |_| (1000, Delivery::Stored));
    for hung in 0..7 {
        let (time_ms, _) =
            save(&order(9), |it| (if it.to == hung { 1 << 24 } else { 1000 }, Delivery::Stored));
        assert!(time_ms <= 2 * usual_ms, "{time_ms} ms against {usual_ms}, with store {hung}");
    }
}

#[test]
fn a_stall_of_all_the_stores_has_few_pieces_written_twice() {
    let mut extra = Vec::new();
    for (machines, from_ms) in
        [4, 7].into_iter().flat_map(|it| [1200, 1700, 2200].map(|ms| (it, ms)))
    {
        let mut begun = 0;
        save_by_the_clock(&order(machines), |_, now_ms| {
            begun += 1;
            let stalled_ms = (from_ms + 20_000_u64).saturating_sub(now_ms.max(from_ms));
            let time_ms = 900 + begun * 37 % 200;
            (time_ms + if now_ms + time_ms > from_ms { stalled_ms } else { 0 }, Delivery::Stored)
        });
        extra.push(begun as usize - 3 * PIECES);
    }
    assert!(extra.iter().all(|&it| it <= PIECES / 2), "{extra:?}");
}

#[test]
fn a_crowded_store_gets_pieces_only_if_no_other_would_do() {
    for (crowded, expected) in [(0b1, 0), (0b100, 0), (0b11100, PIECES)] {
        let is_crowded = |it: &Transfer| crowded & 1 << it.to != 0;
        let (_, stored) = save(&order(5), |it| match is_crowded(&it) && !it.claim.is_last_resort {
            true => (1, Delivery::Crowded),
            false => (100, Delivery::Stored),
        });
        assert_eq!(stored.iter().filter(|it| is_crowded(it)).count(), expected);
    }
}

#[test]
fn if_all_stores_are_crowded_each_other_one_gets_a_third_of_the_pieces() {
    let mut time_ms = 0;
    let (_, stored) = save(&order(9), |it| {
        time_ms = time_ms * 7 % 2003 + 1;
        (time_ms, if it.claim.is_last_resort { Delivery::Stored } else { Delivery::Crowded })
    });
    let counts = (0..7).map(|store| stored.iter().filter(|it| it.to == store).count());
    assert_eq!(Vec::from_iter(counts), [PIECES, 4, 4, 4, 4, 4, 4]);
}

#[test]
fn a_store_refuses_while_it_is_behind_or_short_of_room_unless_it_is_needed() {
    let disk = MemoryDisk::default();
    disk.set_capacity(Some(8000));
    let store = Store::open(disk, "cluster").unwrap();
    let admit = |bytes, backlog, room_min, is_last_resort| {
        let claim = Claim { backlog_max: 10, room_min, is_last_resort };
        store.admit(&Offer { packs: vec![pack_id(0)], bytes, claim }, backlog, 500)
    };
    // An eighth of the disk stays free, and 500 bytes are on their way.
    assert_eq!(admit(3000, 10, 7000, false), Ok(()));
    assert_eq!(admit(3000, 11, 7000, false), Err(Delivery::Busy));
    assert_eq!(admit(3001, 10, 7000, false), Err(Delivery::Crowded));
    assert_eq!(admit(3000, 10, 7001, false), Err(Delivery::Crowded));
    assert_eq!(admit(3001, 10, 7001, true), Ok(()));
}

#[test]
fn stores_that_stay_far_behind_are_used_in_the_end() {
    let (_, stored) = save(&order(9), |it| match it.claim.backlog_max < 1 << 40 {
        true => (1, Delivery::Busy),
        false => (100, Delivery::Stored),
    });
    assert!(stored.len() >= 3 * PIECES);
}

proptest! {
    #[test]
    fn each_piece_ends_on_an_allowed_set_or_on_all_the_stores_that_work(
        machines in 3..12_u16,
        broken in prop_oneof![Just(0), 0..128_u32],
        draws in prop::collection::vec((1..3000_u64, 0..8_u8), 50),
    ) {
        let (write, mut draws) = (order(machines), draws.into_iter().chain([(1, 7)]).cycle());
        let (_, stored) = save(&write, |it| match draws.next().unwrap() {
            (ms, _) if broken & 1 << it.to != 0 => (ms, Delivery::Failed(String::new())),
            (ms, 0) => (ms, Delivery::Busy),
            (ms, 1) if !it.claim.is_last_resort => (ms, Delivery::Crowded),
            (ms, 2) if it.from.is_some() => (ms, Delivery::SourceBusy),
            (ms, 3) if it.from.is_some() => (ms, Delivery::Failed(String::new())),
            (ms, _) => (ms, Delivery::Stored),
        });
        let working = ((1_u32 << write.stores.len()) - 1) & !broken;
        for holders in (0..PIECES).map(|piece| holders(&stored, piece)) {
            match write.sets.iter().any(|set| set & broken == 0) {
                true => prop_assert!(write.sets.iter().any(|set| set & !holders == 0)),
                false => prop_assert!(holders.count_ones() >= working.count_ones().min(3)),
            }
        }
    }
}
