#!/usr/bin/env bash
# Runs one Stencil job on a Slurm allocation. The arguments are the driver's command:
#
#     sbatch --nodes 16 --exclusive --time 12:00:00 --job-name ocean stencil.sbatch stencil run model.py
#
# Shortly before the time limit the job is exported and the script exits with 75. Submit the same
# line again, on any number of nodes, and it carries on. Submit from a folder that all nodes share.
#
#   STENCIL                the stencil command                  [stencil]
#   STENCIL_RESTART        where exports go and come from       [./JOBNAME.restart]
#   STENCIL_EXPORT_EVERY   seconds between further exports      [none]
#   STENCIL_SCRATCH        a disk that is local to each node    [$TMPDIR, or /tmp]
#   STENCIL_NODE_OPTIONS   such as "--workers 2 --memory 40G"   [one worker with every core]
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
export STENCIL_CLUSTER=$PWD/stencil-$SLURM_JOB_ID
restart=${STENCIL_RESTART:-$PWD/$STENCIL_JOB.restart}
readonly OUT_OF_TIME=75 JOIN_SECONDS=60

# A step that shares the allocation with the others, and goes on when a node or a task is lost.
step() {
    srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --input=none \
        --quiet --ntasks-per-node=1 ${SLURM_CPUS_PER_TASK:+--cpus-per-task="$SLURM_CPUS_PER_TASK"} "$@"
}

# Runs on each node: keeps a controller or a node running, and removes its folder at the end.
keep_running() {
    local role=$1 child='' code=0
    local data=${STENCIL_SCRATCH:-${TMPDIR:-/tmp}}/stencil-$SLURM_JOB_ID-$SLURMD_NODENAME-$role
    shift
    trap 'kill -KILL $child 2>/dev/null; wait; rm -rf "$data"; exit 0' TERM
    # Exit code 2 is a mistake in the set-up, which another try would not mend.
    while [[ $code != 2 ]]; do
        "$STENCIL" "$role" --data "$data" --machine "$SLURMD_NODENAME" --quiet "$@" &
        child=$!
        wait "$child"
        code=$?
        sleep 1
    done
    rm -rf "$data"
    exit 2
}

start() {
    local role=$1 placement=$2
    shift 2
    # shellcheck disable=SC2086  # The placement is several words.
    step $placement bash -c "$(declare -f keep_running); keep_running \"\$@\"" "$role" "$role" "$@" &
}

start_cluster() {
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
    for n in "${!leaders[@]}"; do
        start controller "--nodes=1 --ntasks=1 --nodelist=${leaders[n]}" --advertise "${addresses[n]}"
    done
    # shellcheck disable=SC2086  # The options are several words.
    start node "--nodes=${#hosts[@]} --ntasks=${#hosts[@]}" ${STENCIL_NODE_OPTIONS:-}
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

out_of_time() {
    echo "stencil: the time limit is near" >&2
    "$STENCIL" export "$STENCIL_JOB" "$restart" >&2 || exit 1
    exit "$OUT_OF_TIME"
}

clean_up() {
    # shellcheck disable=SC2086  # Either may be empty.
    kill -KILL $driver $exporter 2>/dev/null || true
    scancel --signal=TERM "$SLURM_JOB_ID" || true
    wait 2>/dev/null
    rm -rf "$STENCIL_CLUSTER"
}

driver='' exporter=''
trap clean_up EXIT
trap 'exit 143' TERM
trap out_of_time USR1

start_cluster
await_nodes
if [[ -n $(ls -A "$restart" 2>/dev/null) ]]; then
    "$STENCIL" resume "$restart" >&2
fi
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
