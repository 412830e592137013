#!/usr/bin/env bash
# Runs one Stencil job on a Slurm allocation. The arguments are the driver's command:
#
#     sbatch --nodes 16 --exclusive --time 12:00:00 --job-name ocean stencil.sbatch stencil run model.py
#
# Shortly before the time limit the job is exported and the script exits with 75. Submit the same
# line again, on any number of nodes, and it carries on. Submit from a folder that all nodes share.
#
# The job is exported after any failure too. If that is impossible, the nodes keep their stores, and
# the script says how to start the cluster on them again. A batch job that Slurm requeues does so itself.
#
#   STENCIL                the stencil command                  [stencil]
#   STENCIL_RESTART        where exports go and come from       [./JOBNAME.restart]
#   STENCIL_EXPORT_EVERY   seconds between further exports      [none]
#   STENCIL_SCRATCH        a local disk, or else /dev/shm       [$TMPDIR, or /tmp]
#   STENCIL_NODE_OPTIONS   such as "--workers 2 --memory 40G"   [one worker with every core]
#   STENCIL_RECOVER        a Slurm job whose stores were kept   [none]
#   STENCIL_RERUN          0 lets a recovery repeat finished jobs [1]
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
finished_mark=$PWD/stencil-$SLURM_JOB_ID.finished
at_home=${HOME:-$PWD}/${STENCIL_CLUSTER##*/}
restart=${STENCIL_RESTART:-$PWD/$STENCIL_JOB.restart}
readonly OUT_OF_TIME=75 JOIN_SECONDS=60 ENDED='finished|failed|cancelled' FINISHED='"state":"finished"'
# A checkpoint is not shown as saved while a part of its job's record is out of reach.
readonly HAS_WORK='"checkpoint":[0-9]|no checkpoint counts as saved'

# A step that shares the allocation with the others, and goes on when a node or a task is lost.
step() {
    srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --input=none \
        --quiet --ntasks-per-node=1 ${SLURM_CPUS_PER_TASK:+--cpus-per-task="$SLURM_CPUS_PER_TASK"} "$@"
}

# Runs on each node: prints the data folder for a role. It is one that an earlier run has used, if that
# is still there, since $TMPDIR may differ from one batch job to the next.
data_folder() {
    local name=$SLURMD_NODENAME-$1 folder
    while read -r folder; do
        [[ -d $folder ]] && echo "$folder" && return
    done < <(cat "$STENCIL_CLUSTER/folder-$name" 2>/dev/null)
    echo "${STENCIL_SCRATCH:-${TMPDIR:-/tmp}}/${STENCIL_CLUSTER##*/}-$name"
}

# Runs on each node: keeps a controller or a node running. At the end it removes its folder, but only
# if the batch script has said that the cluster holds no work that is not exported.
keep_running() {
    local role=$1 child='' code=0 data
    data=$(data_folder "$role")
    echo "$data" >>"$STENCIL_CLUSTER/folder-$SLURMD_NODENAME-$role"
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
    step $placement bash -c "$(declare -f data_folder keep_running); keep_running \"\$@\"" "$role" "$role" "$@" &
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
    local init=("$STENCIL" init --controllers "$(IFS=,; echo "${addresses[*]}")")
    # A project's folder cannot hold the cluster's keys if other accounts can write to it.
    if ! "${init[@]}" >/dev/null 2>&1; then
        STENCIL_CLUSTER=$at_home
        "${init[@]}" >/dev/null
    fi
    may_remove=1
    echo "$SLURM_JOB_NODELIST" >"$STENCIL_CLUSTER/nodelist"
    for n in "${!leaders[@]}"; do echo "${leaders[n]} ${addresses[n]}"; done >"$STENCIL_CLUSTER/placement"
}

# The cluster's folder names folders that are deleted at the end, so none that others could fill is believed.
is_own() { [[ $(stat --format=%u "$1" 2>/dev/null) == "$EUID" ]]; }
is_private() { is_own "$1" && [[ $(stat --format=%a "$1") == *00 ]]; }

refuse() {
    echo "stencil: $*" >&2
    exit 1
}

# Controllers that found no logs would make a new, empty cluster under the old one's keys.
check_logs() {
    local host missing=() count=0
    while read -r host _; do
        count=$((count + 1))
        step --nodes=1 --ntasks=1 --nodelist="$host" \
            bash -c "$(declare -f data_folder); [[ -s \$(data_folder controller)/log/log.redb ]]" || missing+=("$host")
    done <"$STENCIL_CLUSTER/placement"
    ((2 * ${#missing[@]} < count)) || refuse "the controllers' logs on ${missing[*]} are out of reach." \
        "If they are lost, submit the same line without STENCIL_RECOVER, which goes on from the newest export."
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

# Prints the state of the latest job of this name, or nothing if there is none. Fails without a leader.
job_state() {
    "$STENCIL" jobs --json | { grep -F "\"name\":\"$STENCIL_JOB\"" || true; } | sed -n '$s/.*"state":"\([^"]*\)".*/\1/p'
}

# Makes the job from its newest export, if it has one. Otherwise the driver makes it.
begin_job() {
    [[ -n $(ls -A "$restart" 2>/dev/null) ]] || return 0
    "$STENCIL" resume "$restart" >&2
    is_rerun=1
}

# Readies the job of a cluster that has been started again. Nothing may be removed unless it is found.
recover_job() {
    local state jobs name
    jobs=$("$STENCIL" jobs --json)
    state=$(job_state)
    # Slurm may requeue a batch job before its driver has opened anything.
    [[ -n $state || -z $jobs${STENCIL_RECOVER:-} ]] ||
        refuse "${STENCIL_CLUSTER##*/} has no job called $STENCIL_JOB; give the --job-name that it had."
    if [[ $state == cancelled || $jobs == *"$FINISHED"* ]]; then
        if ! grep -qvE '"state":"(finished|cancelled)"' <<<"$jobs"; then
            may_remove=1
            refuse "$STENCIL_JOB is $state already, so its driver is not run again."
        fi
        [[ ${STENCIL_RERUN:-} == 0 ]] || refuse "the script would repeat a job that has ended, over its results," \
            "on its way to a later one. Move those results away, and any exports in $restart," \
            "and add STENCIL_RERUN=0 to the recovery."
        # A later job that had failed would otherwise begin anew.
        for name in $(sed -n '/"state":"failed"/s/.*"name":"\([^"]*\)".*/\1/p' <<<"$jobs"); do
            "$STENCIL" retry "$name" >&2 || true
        done
    elif [[ -z $state || ($state == failed && ! $jobs =~ $HAS_WORK) ]]; then
        begin_job
    else
        [[ $state != failed ]] || "$STENCIL" retry "$STENCIL_JOB" >&2
        is_rerun=1
    fi
    may_remove=1
}

export_periodically() {
    until "$STENCIL" export "$STENCIL_JOB" "$restart" --every "$1" >/dev/null 2>&1; do sleep 5; done
}

# Exports the job. While no controller leads the outcome is unknown, so it asks again under one key.
export_job() {
    local key=export-$SLURM_JOB_ID-$RANDOM$RANDOM code
    for _ in {1..20}; do
        "$STENCIL" export "$STENCIL_JOB" "$restart" --key "$key" >&2 && return 0
        code=$?
        ((code == 4)) || break
    done
    return 1
}

# Exports the job unless it has finished or was cancelled. Fails if the stores may still hold work.
export_work() {
    local jobs ours="\"name\":\"$STENCIL_JOB\""
    # An answer without a leader may be out of date.
    "$STENCIL" status --json | grep '"leader":true' >/dev/null && jobs=$("$STENCIL" jobs --json) || return 1
    [[ $jobs != *"$FINISHED"* ]] || has_finished=1
    jobs=$(grep -vE '"state":"(finished|cancelled)"' <<<"$jobs")
    if [[ $jobs == *"$ours"* ]] && export_job; then
        is_exported=1
        jobs=$(grep -vF "$ours" <<<"$jobs")
    fi
    [[ ! $jobs =~ $HAS_WORK ]]
}

clean_up() {
    local code=$? is_exported='' has_finished='' nodelist
    set +e
    trap '' USR1 TERM
    kill -KILL "$exporter" 2>/dev/null
    if [[ -n $may_remove ]] && { [[ -z $may_hold_work ]] || export_work; }; then
        touch "$STENCIL_CLUSTER/disposable"
    elif [[ -n $may_hold_work ]]; then
        nodelist=$(cat "$STENCIL_CLUSTER/nodelist" 2>/dev/null || echo "$SLURM_JOB_NODELIST")
        echo "stencil: the work is not exported, so the nodes keep their stores. To go on from them," \
            "submit the same line with STENCIL_RECOVER=${STENCIL_CLUSTER##*-} and --nodelist=$nodelist" >&2
    fi
    ((code == OUT_OF_TIME)) && [[ -z $is_exported ]] && code=1
    kill -KILL "$driver" 2>/dev/null
    scancel --signal=TERM "$SLURM_JOB_ID"
    wait 2>/dev/null
    if [[ -e $STENCIL_CLUSTER/disposable ]]; then
        rm -rf "$STENCIL_CLUSTER"
        # A driver that still runs was cut short by Slurm, which may go on to requeue this batch job.
        [[ -z $driver || -z $has_finished || -n $is_exported ]] ||
            (set -o noclobber; : >"$finished_mark")
    fi
    exit "$code"
}

driver='' exporter='' is_rerun='' may_hold_work='' may_remove=''
if ! is_private "$STENCIL_CLUSTER" && is_private "$at_home"; then STENCIL_CLUSTER=$at_home; fi
# The folder is there already in a recovery, and when Slurm has requeued this batch job under its old id.
if is_own "$finished_mark"; then
    rm "$finished_mark"
    refuse "$STENCIL_JOB had finished before this batch job was requeued, so its driver is not run again."
elif [[ -e $STENCIL_CLUSTER/disposable ]]; then
    refuse "an earlier run had nothing left to keep. Delete ${STENCIL_CLUSTER##*/}, and see its output for how it ended."
elif is_private "$STENCIL_CLUSTER" && [[ -s $STENCIL_CLUSTER/placement ]]; then
    may_hold_work=1
elif [[ -n ${STENCIL_RECOVER:-} || -e $STENCIL_CLUSTER ]]; then
    refuse "$STENCIL_CLUSTER holds no cluster of yours to go on from. Submit from the folder in which that job ran, or start afresh." \
        "If it is yours, and nobody else has changed it, make it private with chmod 700."
fi
trap clean_up EXIT
trap 'exit 143' TERM
trap 'echo "stencil: the time limit is near" >&2; exit $OUT_OF_TIME' USR1

if [[ -n $may_hold_work ]]; then check_logs; else create_cluster; fi
start_cluster
await_nodes
if [[ -n $may_hold_work ]]; then recover_job; else begin_job; fi
may_hold_work=1
if [[ -n ${STENCIL_EXPORT_EVERY:-} ]]; then
    export_periodically "$STENCIL_EXPORT_EVERY" &
    exporter=$!
fi

# A driver that is killed carries on when it is run again, unless a job of its has ended. It would then begin
# a new job over the results. STENCIL_RERUN has the leader refuse that, since a job can end at any moment.
for _ in 1 2 3 4 5; do
    STENCIL_RERUN=$is_rerun STENCIL_JOB_FAMILY=$$-$RANDOM:$STENCIL_JOB "$@" &
    driver=$! code=0
    wait $driver || code=$?
    driver='' is_rerun=1
    ((code > 128)) || break
    if [[ $(job_state) =~ ^($ENDED)$ || $("$STENCIL" jobs --json) == *"$FINISHED"* ]]; then
        echo "stencil: the driver was killed after a job of its had ended, so it is not run again" >&2
        break
    fi
done
exit "$code"
