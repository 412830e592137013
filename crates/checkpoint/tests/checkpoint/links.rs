//! Whole saves through the real routers, on a model of links that transfers share fairly
//! (`journal/tails-of-saves.md`). `--nocapture` shows the figures.

use stencil_checkpoint::{Copysets, Cuts, Delivery, Manifest, Router, Transfer};
use stencil_model::{FieldId, PartitionId};

use crate::{JOB, address, machine};

const TILE_BYTES: u64 = 125_000_000;
const TICK_MS: u64 = 50;
/// A copy on the worker's own machine takes this long.
const LOCAL_MS: u64 = 400;
/// Each machine's rate is drawn afresh this often.
const WEATHER_MS: u64 = 4_000;

struct Draws(u64);

impl Draws {
    fn between(&mut self, (least, most): (f64, f64)) -> f64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        least + (most - least) * (self.0 >> 11) as f64 / (1_u64 << 53) as f64
    }
}

/// So many machines, each with tiles and a rate in MB/s from these ranges. The rate changes by up to a share of itself.
type Kind = (usize, (f64, f64), (f64, f64), f64);

struct Machine {
    tiles: u64,
    rate: f64,
    swing: f64,
    /// Its worker's router, and the machine of each store that that knows.
    save: Option<(Router, Vec<usize>)>,
    /// When that may have more to start.
    ask_at_ms: u64,
}

struct Flow {
    owner: usize,
    transfer: Transfer,
    ends: [usize; 2],
    bytes_left: f64,
    /// What a local copy or a refusal comes to, and when.
    outcome: Option<(u64, Delivery)>,
}

fn machines(kinds: &[Kind], draws: &mut Draws) -> Vec<Machine> {
    let mut all = Vec::new();
    for &(count, tiles, rate, swing) in kinds {
        for _ in 0..count {
            let (tiles, rate) = (draws.between(tiles) as u64, draws.between(rate));
            let place = draws.between((0.0, all.len() as f64 + 1.0)) as usize;
            all.insert(place, Machine { tiles, rate, swing, save: None, ask_at_ms: 0 });
        }
    }
    let names = Vec::from_iter((0..all.len() as u16).map(machine));
    let mut sets =
        Copysets::new((0..all.len() as u16).map(|it| (machine(it), address(it)))).unwrap();
    sets.cut(Cuts::new(1 << 36, 1 << 32, &[(FieldId(0), 1)]));
    let mut manifest = Manifest::new(JOB, 0);
    manifest.mark_written(FieldId(0));
    let writes = manifest.begin(&sets, names.iter().zip((0..).map(|it| [PartitionId(it)])), 0).1;
    for (it, write) in all.iter_mut().zip(writes.into_iter().flatten()) {
        let stores = write.stores.iter().map(|it| it.port().into()).collect();
        it.save = Some((Router::new(&write, vec![TILE_BYTES; it.tiles as usize], 0), stores));
    }
    all
}

/// Max-min fair rates for flows between these ends, of links that have this much `room`.
fn fair_rates(ends: &[[usize; 2]], mut room: Vec<f64>) -> Vec<f64> {
    let (mut rates, mut users) = (vec![None; ends.len()], vec![0.0; room.len()]);
    ends.iter().flatten().for_each(|&link| users[link] += 1.0);
    loop {
        let shares =
            (0..room.len()).filter(|&it| users[it] > 0.0).map(|it| (room[it] / users[it], it));
        let Some((share, link)) = shares.min_by(|a, b| a.0.total_cmp(&b.0)) else {
            return rates.into_iter().flatten().collect();
        };
        for (rate, ends) in rates.iter_mut().zip(ends) {
            if rate.is_none() && ends.contains(&link) {
                *rate = Some(share);
                ends.iter()
                    .for_each(|&it| (room[it], users[it]) = (room[it] - share, users[it] - 1.0));
            }
        }
    }
}

/// A save's time over its bound, and its bytes over those that it needs. A machine
/// has one rate for both directions, as where a tunnel's CPU is the limit.
fn save(kinds: &[Kind], seed: u64) -> [f64; 2] {
    let mut draws = Draws(seed);
    let mut all = machines(kinds, &mut draws);
    let (mut flows, mut room, mut sent) = (Vec::<Flow>::new(), Vec::new(), 0.0);
    let mut now_ms = 0;
    while all.iter().any(|it| it.save.is_some()) {
        if now_ms % WEATHER_MS == 0 {
            let rate = |it: &Machine| it.rate * draws.between((1.0 - it.swing, 1.0 + it.swing));
            room = Vec::from_iter(all.iter().map(rate));
        }
        for owner in 0..all.len() {
            if now_ms < all[owner].ask_at_ms {
                continue;
            }
            while let Some((router, stores)) = &mut all[owner].save
                && let Some(transfer) = router.next(now_ms)
            {
                let (helper_max, to) = (router.helper_backlog_max(), stores[transfer.to]);
                let from = transfer.from.map(|it| stores[it]);
                let load = |it: usize| {
                    let moving = flows.iter().filter(|it| it.outcome.is_none());
                    let passed = moving.filter(|f| f.transfer.from.is_some() && f.ends[0] == it);
                    let own = all[it].save.as_ref().map_or(0, |it| it.0.backlog());
                    own + passed.count() as u64 * TILE_BYTES
                };
                let outcome = match from {
                    None if to == owner => Some((now_ms + LOCAL_MS, Delivery::Stored)),
                    Some(from) if load(from) >= helper_max => Some((now_ms, Delivery::SourceBusy)),
                    _ if load(to) > transfer.claim.backlog_max => Some((now_ms, Delivery::Busy)),
                    _ => None,
                };
                let (ends, bytes_left) = ([from.unwrap_or(owner), to], TILE_BYTES as f64);
                flows.push(Flow { owner, transfer, ends, bytes_left, outcome });
            }
            let wake_at_ms = all[owner].save.as_ref().and_then(|it| it.0.wake_at_ms(now_ms));
            all[owner].ask_at_ms = wake_at_ms.unwrap_or(u64::MAX);
        }
        let mut moving = Vec::from_iter(flows.iter_mut().filter(|it| it.outcome.is_none()));
        let ends = Vec::from_iter(moving.iter().map(|it| it.ends));
        for (flow, rate) in moving.iter_mut().zip(fair_rates(&ends, room.clone())) {
            let bytes = flow.bytes_left.min(rate * 1e3 * TICK_MS as f64);
            (flow.bytes_left, sent) = (flow.bytes_left - bytes, sent + bytes);
            flow.outcome = (flow.bytes_left <= 0.0).then_some((now_ms, Delivery::Stored));
        }
        now_ms += TICK_MS;
        for flow in flows.extract_if(.., |it| it.outcome.as_ref().is_some_and(|it| it.0 <= now_ms))
        {
            all[flow.owner].ask_at_ms = 0;
            let (router, _) = all[flow.owner].save.as_mut().unwrap();
            router.on_outcome(flow.transfer, &flow.outcome.unwrap().1, now_ms);
        }
        flows.retain(|it| !all[it.owner].save.as_ref().unwrap().0.is_done(it.transfer.piece));
        all.iter_mut().for_each(|it| drop(it.save.take_if(|it| it.0.is_over())));
    }
    let state = |it: &Machine| (it.tiles * TILE_BYTES) as f64;
    let (needed, rates) = (2.0 * all.iter().map(state).sum::<f64>(), all.iter().map(|it| it.rate));
    let mean_ms = needed * 2.0 / rates.sum::<f64>() / 1e3;
    let bound_ms = all.iter().map(|it| state(it) / it.rate / 1e3).fold(mean_ms, f64::max);
    [now_ms as f64 / bound_ms, sent / needed]
}

const SOUND: (f64, f64) = (520.0, 760.0);
const SICK: (f64, f64) = (100.0, 330.0);

#[test]
fn a_save_takes_little_longer_than_its_links_need_and_sends_little_twice() {
    let cases: [(&[Kind], f64); 4] = [
        (&[(17, (24.0, 45.0), SOUND, 0.15), (11, (0.0, 0.0), SICK, 0.6)], 1.45),
        (&[(22, (16.0, 26.0), SOUND, 0.15), (7, (16.0, 22.0), SICK, 0.6)], 1.7),
        (&[(29, (16.0, 26.0), SOUND, 0.15)], 1.25),
        (&[(4, (8.0, 8.0), (200.0, 200.0), 0.02)], 1.2),
    ];
    for (kinds, most) in cases {
        let [time, bytes] = save(kinds, 1);
        println!("{kinds:?}: {time:.3} times the bound, with {bytes:.3} times the bytes");
        assert!(time < most && bytes < 1.06);
    }
}
