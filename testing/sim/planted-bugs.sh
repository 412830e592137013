#!/usr/bin/env bash
# Shows that the simulator's checks can fail. Each bug is planted in a copy of the tree, and random
# seeds must then report the promise that it breaks. Usage: planted-bugs.sh [BUG...]
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
built=${CARGO_TARGET_DIR:-$root/target}
# Each copy is compiled once for each of its bugs, with a few lines changed.
export CARGO_INCREMENTAL=1
copies=$(($(nproc) >= 16 ? 3 : 1))

no_stamp_check() {
    expected='read wrong inputs'
    plant worker/src/engine/mod.rs 'run.assignment() == header.to' \
        'run.assignment().job == header.to.job && run.assignment().attempt >= header.to.attempt'
    plant worker/src/engine/run/mod.rs 'Stamp { attempt: to.attempt, epoch,' \
        'Stamp { attempt: self.assignment().attempt, epoch: Default::default(),'
    plant worker/src/engine/run/unroll.rs 'attempt, epoch, tick: Tick {' \
        'attempt, epoch: Default::default(), tick: Tick {'
}

# It goes on saying three, so only a look at the disks can tell.
acknowledge_at_two_copies() {
    expected='was synced only on'
    plant checkpoint/src/inventory/copies.rs '>= COPIES' '>= 2'
    plant checkpoint/src/inventory/mod.rs 'safety_with(manifest, COPIES)' 'safety_with(manifest, 2)'
    plant checkpoint/src/inventory/mod.rs 'fewest as u32' '3'
    plant checkpoint/src/inventory/copies/testing.rs '(!agrees)' '(agrees && !agrees)'
    plant checkpoint/src/inventory/verify.rs '>= COPIES' '>= 2'
    plant checkpoint/src/inventory/confirmation.rs '>= COPIES' '>= 2'
    plant checkpoint/src/inventory/confirmation.rs 'Enough(fewest)' 'Enough(fewest.max(3))'
}

no_sync() {
    expected='was synced only on'
    plant checkpoint/src/store/writer.rs 'self.disk.sync(&mut writer.file)?;' ''
}

# Every other checkpoint is announced, and recovery goes on using the one before.
resume_from_the_older_checkpoint() {
    expected='resumed from iteration'
    plant controller/src/state/job/attempt/saving.rs 'if self.checkpoints.acknowledge(' '
        if self.checkpoints.saved.is_some() && checkpoint.0 % 2 == 0 {
            let iteration = self.checkpoints.pending.as_ref().unwrap().mark.iteration;
            self.checkpoints.give_up(Some(checkpoint), "");
            let saved = EventKind::CheckpointSaved { checkpoint, machines_min, bytes, policy, left_out };
            return self.events.push(cx.time_ms, iteration, saved);
        }
        if self.checkpoints.acknowledge('
}

# The job's own state stays right, so only what clients were told can show it.
announce_a_replayed_iteration() {
    expected='announced iteration'
    plant controller/src/state/job/attempt/commit.rs 'if mark.statement > self.committed.statement' '
        if 0 < mark.iteration.0 && mark.iteration < self.committed.iteration {
            self.events.push(cx.time_ms, mark.iteration, EventKind::Committed);
        }
        if mark.statement > self.committed.statement'
}

never_hold_back() {
    expected='passed its cap'
    plant controller/src/leader/checkpoint/cap.rs '&& !ends_job' '&& ends_job && !ends_job'
}

# Commits are still held back, so only the times of tasks can tell.
never_end_a_lease() {
    expected='ran ahead into iteration'
    plant controller/src/state/job/attempt/recall.rs '{ room_ms }' '{ room_ms + (1 << 30) }'
}

recall_from_the_start_of_a_grant() {
    expected='read wrong inputs'
    plant controller/src/state/job/attempt/recall.rs 'mark.blocks + before as u64' \
        'mark.blocks + before.min(0) as u64'
}

# Every answer is still right once the link heals, so only the check of liveness can tell.
keep_a_machine_whose_link_is_broken() {
    expected='stalled for' first_seed=2000000
    plant controller/src/leader/health/incidents.rs 'take(known.len() + 1)' 'take(known.len())'
    # The eviction of one end of a link that stalls would otherwise hide it from nearly every seed.
    plant controller/src/leader/health/stalls.rs 'if from != to {' 'if from != to && from == to {'
}

bear_with_a_stuck_task_for_long() {
    expected='stalled for' first_seed=2000000
    plant controller/src/leader/tolerances.rs 'task_min_ms: 5 *' 'task_min_ms: 25 *'
}

keep_a_pending_checkpoint_through_a_rollback() {
    expected='an invariant of the state is broken'
    plant controller/src/state/parts/checkpoints.rs 'self.manifest.roll_back();' ''
}

ignore_zones() {
    expected='would take every copy' first_seed=50000000
    plant checkpoint/src/inventory/spread.rs '**it != FailureDomain::default()' 'it.zone.as_deref() == Some("")'
}

# The engine's own comparison with the owners is turned off, so that the simulator must see it.
too_thin_a_ghost_zone() {
    expected='read wrong inputs' first_seed=800000
    plant model/src/reach.rs 'top - depth - 2..top' 'top - depth..top'
    plant worker/src/engine/run/stretches.rs 'if is_checked {' 'if is_checked && step == usize::MAX {'
}

# plant FILE OLD NEW
plant() {
    local file=$copy/crates/$1 text
    text=$(<"$file")
    if [[ $text != *"$2"* ]]; then
        echo "crates/$1 no longer has \`$2\`; plant the same bug in the new code, in $0" >&2
        exit 2
    fi
    printf '%s\n' "${text//"$2"/"$3"}" >"$file"
    planted+=("$1")
}

# The copy has a version and a program name of its own. So it can begin with links to the compiled
# libraries of the real tree, and can never be taken for it.
make_copy() {
    mkdir -p "$copy/bench" "$copy/target/debug"
    cp -R "$root/Cargo.lock" "$root/crates" "$root/testing" "$copy"
    cp -R "$root/bench/control" "$root/bench/programs" "$root/bench/workloads" "$copy/bench"
    (cd "$root" && cp --parents python/stencil/_libraries/installed.txt "$copy")
    sed 's/^version = ".*"/version = "0.0.0-planted"/' "$root/Cargo.toml" >"$copy/Cargo.toml"
    printf '[[bin]]\nname = "planted-sim"\npath = "src/main.rs"\n' >>"$copy/testing/sim/Cargo.toml"
    [[ ! -d $built/debug ]] || cp -al "$built"/debug/{.fingerprint,build,deps} "$copy/target/debug"
}

# catch BUG
catch() {
    planted=() first_seed=0
    "$1"
    cargo build --manifest-path "$copy/Cargo.toml" --target-dir "$copy/target" --workspace \
        --bin planted-sim 2>"$copy/log" || { cat "$copy/log" >&2; exit 2; }
    "$copy/target/debug/planted-sim" "$first_seed" --count 2000 --failures-max 12 \
        >"$copy/log" 2>&1 || true
    if ! found=$(grep -m 1 -F "$expected" "$copy/log"); then
        tail -n 30 "$copy/log" >&2
        echo "MISSED $1: no seed reported \"$expected\"" >&2
        exit 1
    fi
    printf 'caught %s (%s)\n    %s\n' "$1" "$(tail -n 1 "$copy/log")" "${found:0:200}"
    for file in "${planted[@]}"; do cp "$root/crates/$file" "$copy/crates/$file"; done
}

[[ $# -gt 0 ]] || set -- no_stamp_check acknowledge_at_two_copies no_sync \
    resume_from_the_older_checkpoint \
    announce_a_replayed_iteration never_hold_back keep_a_pending_checkpoint_through_a_rollback \
    never_end_a_lease recall_from_the_start_of_a_grant \
    keep_a_machine_whose_link_is_broken bear_with_a_stuck_task_for_long ignore_zones \
    too_thin_a_ghost_zone
bugs=("$@") lanes=() code=0
rm -rf "$built/planted"
for ((lane = 0; lane < copies && lane < $#; lane++)); do
    (
        copy=$built/planted/$lane
        make_copy
        for ((next = lane; next < ${#bugs[@]}; next += copies)); do catch "${bugs[next]}"; done
        rm -rf "$copy"
    ) &
    lanes+=($!)
done
for lane in "${lanes[@]}"; do wait "$lane" || code=$?; done
exit "$code"
