#!/usr/bin/env bash
# Runs one Stencil job on a Slurm allocation. The arguments are the driver's command:
#
#     sbatch --nodes 16 --exclusive --time 12:00:00 --job-name ocean stencil.sbatch stencil run model.py
#
# Shortly before the time limit the job is exported and the script exits with 75. Submit the same
# line again, on any number of nodes, and it carries on. Submit from a folder that all nodes share.
#
# The job is exported after any failure too. If that is impossible, the nodes keep their stores, and
# the script says how to start the cluster on them again.
#
#   STENCIL                the stencil command                  [stencil]
#   STENCIL_RESTART        where exports go and come from       [./JOBNAME.restart]
#   STENCIL_EXPORT_EVERY   seconds between further exports      [none]
#   STENCIL_SCRATCH        a local disk, or else /dev/shm       [$TMPDIR, or /tmp]
#   STENCIL_NODE_OPTIONS   such as "--workers 2 --memory 40G"   [one worker with every core]
#   STENCIL_RECOVER        a Slurm job whose stores were kept   [none]
#
#SBATCH --job-name=stencil
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --signal=B:USR1@300

# shellcheck disable=SC2317  # Some functions are called by traps, or on other nodes.
set -euo pipefail
[[ $# -gt 0 ]] || { echo "usage: sbatch [options] stencil.sbatch DRIVER-COMMAND..." >&2; exit 2; }

export STENCIL=${STENCIL:-stencil}
export STENCIL_JOB=$SLURM_JOB_NAME
export STENCIL_CLUSTER=$PWD/stencil-${STENCIL_RECOVER:-$SLURM_JOB_ID}
restart=${STENCIL_RESTART:-$PWD/$STENCIL_JOB.restart}
readonly OUT_OF_TIME=75 JOIN_SECONDS=60

# A step that shares the allocation with the others, and goes on when a node or a task is lost.
step() {
    srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --input=none \
        --quiet --ntasks-per-node=1 ${SLURM_CPUS_PER_TASK:+--cpus-per-task="$SLURM_CPUS_PER_TASK"} "$@"
}

# Runs on each node: keeps a controller or a node running. At the end it removes its folder, but only
# if the batch script has said that the cluster holds no work that is not exported.
keep_running() {
    local role=$1 child='' code=0
    local data=${STENCIL_SCRATCH:-${TMPDIR:-/tmp}}/${STENCIL_CLUSTER##*/}-$SLURMD_NODENAME-$role
    shift
    trap 'kill -KILL $child 2>/dev/null; wait; [[ -e $STENCIL_CLUSTER/disposable ]] && rm -rf "$data"; exit 0' TERM
    # Exit code 2 is a mistake in the set-up, which another try would not fix.
    while [[ $code != 2 ]]; do
        "$STENCIL" "$role" --data "$data" --machine "$SLURMD_NODENAME" --quiet "$@" &
        child=$!
        wait "$child"
        code=$?
        sleep 1
    done
    while sleep 1; do :; done
}

start() {
    local role=$1 placement=$2
    shift 2
    # shellcheck disable=SC2086  # The placement is several words.
    step $placement bash -c "$(declare -f keep_running); keep_running \"\$@\"" "$role" "$role" "$@" &
}

# Makes the cluster's folder, with a line for each controller in the file `placement`.
create_cluster() {
    local hosts host address port addresses=()
    mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
    # The last nodes, since the first has the driver.
    local leaders=("${hosts[@]: -$((${#hosts[@]} >= 3 ? 3 : 1))}")
    for host in "${leaders[@]}"; do
        address=$(sinfo --noheader --nodes="$host" --format=%o | head -n 1)
        # Nodes that share a host could choose the same port.
        while port=$(step --nodes=1 --ntasks=1 --nodelist="$host" "$STENCIL" free-port) || exit
            [[ " ${addresses[*]} " == *" $address:$port "* ]]; do :; done
        addresses+=("$address:$port")
    done
    "$STENCIL" init --controllers "$(IFS=,; echo "${addresses[*]}")" >/dev/null
    for n in "${!leaders[@]}"; do echo "${leaders[n]} ${addresses[n]}"; done >"$STENCIL_CLUSTER/placement"
}

start_cluster() {
    local host address
    while read -r host address; do
        start controller "--nodes=1 --ntasks=1 --nodelist=$host" --advertise "$address"
    done <"$STENCIL_CLUSTER/placement"
    # shellcheck disable=SC2086  # The options are several words.
    start node "--nodes=$SLURM_JOB_NUM_NODES --ntasks=$SLURM_JOB_NUM_NODES" ${STENCIL_NODE_OPTIONS:-}
}

# The job starts without stragglers after a while, and takes them in if they come later.
await_nodes() {
    local joined=0 deadline=$((SECONDS + JOIN_SECONDS))
    while ((joined < SLURM_JOB_NUM_NODES && SECONDS < deadline)); do
        sleep 0.5
        joined=$("$STENCIL" status 2>/dev/null | grep -c '^worker  *[^ ]*/0 ' || true)
    done
    echo "stencil: $joined of $SLURM_JOB_NUM_NODES nodes joined; watch with --cluster $STENCIL_CLUSTER" >&2
    ((joined > 0))
}

export_periodically() {
    until "$STENCIL" export "$STENCIL_JOB" "$restart" --every "$1" >/dev/null 2>&1; do sleep 5; done
}

# Exports the job unless it has finished or was cancelled. Fails if the stores may still hold work.
export_work() {
    local jobs ours="\"name\":\"$STENCIL_JOB\""
    # An answer without a leader may be out of date.
    "$STENCIL" status --json | grep '"leader":true' >/dev/null && jobs=$("$STENCIL" jobs --json) || return
    jobs=$(grep -vE '"state":"(finished|cancelled)"' <<<"$jobs")
    if [[ $jobs == *"$ours"* ]] && "$STENCIL" export "$STENCIL_JOB" "$restart" >&2; then
        is_exported=1
        jobs=$(grep -vF "$ours" <<<"$jobs")
    fi
    # A checkpoint is not shown as saved while a part of its job's record is out of reach.
    ! grep -qE '"checkpoint":[0-9]|no checkpoint counts as saved' <<<"$jobs"
}

clean_up() {
    local code=$? is_exported=''
    set +e
    trap '' USR1 TERM
    kill -KILL "$exporter" 2>/dev/null
    if [[ -z $may_hold_work ]] || export_work; then
        touch "$STENCIL_CLUSTER/disposable"
    else
        echo "stencil: the work is not exported, so the nodes keep their stores. To go on from them," \
            "submit the same line with STENCIL_RECOVER=${STENCIL_CLUSTER##*-} and --nodelist=$SLURM_JOB_NODELIST" >&2
    fi
    ((code == OUT_OF_TIME)) && [[ -z $is_exported ]] && code=1
    kill -KILL "$driver" 2>/dev/null
    scancel --signal=TERM "$SLURM_JOB_ID"
    wait 2>/dev/null
    [[ -e $STENCIL_CLUSTER/disposable ]] && rm -rf "$STENCIL_CLUSTER"
    exit "$code"
}

driver='' exporter='' may_hold_work=${STENCIL_RECOVER:-}
trap clean_up EXIT
trap 'exit 143' TERM
trap 'echo "stencil: the time limit is near" >&2; exit $OUT_OF_TIME' USR1

[[ -n ${STENCIL_RECOVER:-} ]] || create_cluster
start_cluster
await_nodes
if [[ -n ${STENCIL_RECOVER:-} ]]; then
    # A job that has not failed refuses this, and needs only its driver.
    "$STENCIL" retry "$STENCIL_JOB" >&2 || "$STENCIL" why "$STENCIL_JOB" >&2
elif [[ -n $(ls -A "$restart" 2>/dev/null) ]]; then
    "$STENCIL" resume "$restart" >&2
fi
may_hold_work=1
if [[ -n ${STENCIL_EXPORT_EVERY:-} ]]; then
    export_periodically "$STENCIL_EXPORT_EVERY" &
    exporter=$!
fi

# A driver that is killed carries on when it is run again.
for _ in 1 2 3 4 5; do
    "$@" &
    driver=$! code=0
    wait $driver || code=$?
    driver=''
    ((code > 128)) || break
done
exit "$code"
