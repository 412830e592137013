#!/usr/bin/env bash
# Runs one Stencil job on a Slurm allocation. The arguments are the driver's command:
#
#     sbatch --nodes 16 --exclusive --time 12:00:00 --job-name ocean stencil.sbatch stencil run model.py
#
# Shortly before the time limit the job is exported and the script exits with 75. Submit the same
# line again, on any number of nodes, and it carries on. Submit from a folder that all nodes share.
#
# The job is exported after any failure too, and in the grace period of a preemption. If that is
# impossible, the nodes keep their stores, and the script says how to start the cluster on them again.
# A batch job that Slurm requeues goes on from the stores that remain, or else from the newest export.
#
#   STENCIL                the stencil command                  [stencil]
#   STENCIL_RESTART        where exports go and come from       [./JOBNAME.restart]
#   STENCIL_EXPORT_EVERY   seconds between further exports      [none]
#   STENCIL_SCRATCH        a local disk, or else /dev/shm       [$TMPDIR, or /tmp]
#   STENCIL_NODE_OPTIONS   such as "--workers 2 --memory 40G"   [one worker with every core]
#   STENCIL_INTERFACE      the network to use, such as ib0      [that of Slurm's addresses]
#   STENCIL_RECOVER        a Slurm job whose stores were kept   [none]
#   STENCIL_RERUN          0 lets a script repeat finished jobs   [1]
#
#SBATCH --job-name=stencil
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300

# shellcheck disable=SC2317  # Some functions are called by traps, or on other nodes.
set -euo pipefail
[[ $# -gt 0 ]] || { echo "usage: sbatch [options] stencil.sbatch DRIVER-COMMAND..." >&2; exit 2; }

export STENCIL=${STENCIL:-stencil}
# A driver that submits its successor passes these on, but that one is no child of its.
unset STENCIL_JOB_NAMER STENCIL_RESUMED
# The members of a job array share a name in Slurm, but each is a run of its own.
member=${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
export STENCIL_JOB=$SLURM_JOB_NAME$member
# The last member's plain id stands for the whole array.
slurm_id=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}$member
export STENCIL_CLUSTER=$PWD/stencil-${STENCIL_RECOVER:-$SLURM_JOB_ID}
finished_mark=$PWD/stencil-$SLURM_JOB_ID.finished
at_home=${HOME:-$PWD}/${STENCIL_CLUSTER##*/}
command=("$@") requeues=${SLURM_RESTART_COUNT:-0}
shared_restart=${STENCIL_RESTART:-$PWD/$SLURM_JOB_NAME.restart}
restart=$shared_restart${member:+/member$member}
# Exports of the script's other jobs, and what one batch job tells the next.
other_jobs=$restart/other-jobs notes=$restart/.batch
line=$(printf '%q ' "$@")
# The same, with the variables that it was submitted with, but for those of its machine and its login.
own='SLURMD?_\w+|STENCIL_CLUSTER|TMPDIR|HOSTNAME|_|OLDPWD|STY|WINDOWID|DISPLAY|XAUTHORITY|KRB5CCNAME|TERM(CAP|_PROGRAM\w*|_SESSION_ID)?'
own+='|TMUX(_PANE)?|SSH_(TTY|CLIENT|CONNECTION|AUTH_SOCK|AGENT_PID)|XDG_SESSION_\w+|DBUS_SESSION_BUS_ADDRESS|VSCODE_\w+'
line_without() { echo "$line$(env -0 | grep -zvE "^($1)=" | sort -z | sha256sum)"; }
whole_line=$(line_without "$own")
# A driver adds these. One that submits its line before its job has finished means that job to be carried on.
drivers_line=by-driver:$(line_without "$own|STENCIL_\w+|LD_PRELOAD|PYTHONHASHSEED|SHLVL|LC_CTYPE")
[[ -z ${STENCIL_UNFINISHED:-} ]] && submitted_as=$whole_line || submitted_as=$drivers_line
unset STENCIL_UNFINISHED
readonly OUT_OF_TIME=75 JOIN_SECONDS=60 STRANDED_SECONDS=30 WATCH_SECONDS=600
readonly ENDED='finished|failed|cancelled' FINISHED='"state":"finished"'
# A checkpoint is not shown as saved while a part of its job's record is out of reach.
readonly RECORD_LOST='no checkpoint counts as saved'
readonly HAS_WORK="\"checkpoint\":[0-9]|$RECORD_LOST" STRANDED="\"state\":\"waiting\"|$RECORD_LOST"
readonly NO_CHECKPOINT='has no saved checkpoint|no checkpoint has been saved|has ended'
readonly NO_COPIES='some copies that the checkpoint needs are out of reach'

# Becomes a step that shares the allocation with the others, and goes on when a node or a task is lost.
step() {
    exec srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --input=none \
        --quiet --ntasks-per-node=1 ${SLURM_CPUS_PER_TASK:+--cpus-per-task="$SLURM_CPUS_PER_TASK"} "$@"
}

on_node() (step --nodes=1 --ntasks=1 --nodelist="$1" "${@:2}")

# Runs on each node: prints the data folder for a role. It is one that an earlier run has used, if that
# is still there, since $TMPDIR may differ from one batch job to the next. A new one gets a random
# name, since a requeued batch job may have given up an earlier cluster of the same name.
data_folder() {
    local name=$SLURMD_NODENAME-$1 folder
    while read -r folder; do
        [[ -d $folder ]] && echo "$folder" && return
    done < <(cat "$STENCIL_CLUSTER/folder-$name" 2>/dev/null)
    echo "${STENCIL_SCRATCH:-${TMPDIR:-/tmp}}/${STENCIL_CLUSTER##*/}-$name-$RANDOM$RANDOM"
}

# Runs on each node: prints its IPv4 address on the chosen interface.
interface_address() {
    ip -o -4 address show dev "$STENCIL_INTERFACE" | awk '{ sub("/.*", "", $4); print $4; exit }' | grep . ||
        { echo "stencil: $SLURMD_NODENAME has no IPv4 address on $STENCIL_INTERFACE; correct STENCIL_INTERFACE" >&2; return 1; }
}

# Runs on each node: keeps a controller or a node running. USR2 stops it. It then removes its
# folder, but only if the batch script has said that the cluster holds no work that is not exported.
keep_running() {
    local role=$1 child='' code=0 data options=()
    data=$(data_folder "$role")
    echo "$data" >>"$STENCIL_CLUSTER/folder-$SLURMD_NODENAME-$role"
    shift
    # A node's zone is the path of switches that leads to it, if the site has described them.
    [[ ${SLURM_TOPOLOGY_ADDR_PATTERN:-} != *switch* ]] || options+=(--zone "${SLURM_TOPOLOGY_ADDR%".$SLURMD_NODENAME"}")
    [[ $role != node || -z ${STENCIL_INTERFACE:-} ]] || options+=(--advertise "$(interface_address)")
    # A preemption's grace begins with a TERM to every process of every step. The export needs them,
    # and a node that starts with TERM ignored does not drain its machine.
    trap '' TERM
    trap 'kill -KILL $child 2>/dev/null; wait; [[ -e $STENCIL_CLUSTER/disposable ]] && rm -rf "$data"; exit 0' USR2
    # Exit code 2 is a mistake in the set-up, which another try would not fix.
    while [[ $code != 2 ]]; do
        "$STENCIL" "$role" --data "$data" --machine "$SLURMD_NODENAME" --quiet "${options[@]}" "$@" &
        child=$!
        wait "$child"
        code=$?
        [[ ${1:-} != --trust-disk ]] || shift
        sleep 1
    done
    while sleep 1; do :; done
}

start() {
    local role=$1 placement=$2
    shift 2
    # shellcheck disable=SC2086  # The placement is several words.
    step $placement bash -c "$(declare -f data_folder interface_address keep_running); keep_running \"\$@\"" "$role" "$role" "$@" &
}

start_controller() { start controller "--nodes=1 --ntasks=1 --nodelist=$1" "${@:3}" --advertise "$2"; }

# Prints a free address on a node. It is none of the other arguments, since nodes may share a host.
free_address() {
    local address port
    if [[ -n ${STENCIL_INTERFACE:-} ]]; then
        address=$(on_node "$1" bash -c "$(declare -f interface_address); interface_address") || return
    else
        address=$(sinfo --noheader --nodes="$1" --format=%o | head -n 1)
    fi
    while port=$(on_node "$1" "$STENCIL" free-port) || return
        [[ " ${*:2} " == *" $address:$port "* ]]; do :; done
    echo "$address:$port"
}

# Prints the nodes, the best for a controller last: the last node of each leaf switch, and before those
# the last but one, and so on. Later nodes are better, since the first has the driver.
hosts_by_merit() {
    local host nodes n switch=0
    local -A switch_of=() later=()
    while read -r nodes; do
        switch=$((switch + 1))
        for host in $(scontrol show hostnames "$nodes"); do switch_of[$host]=$switch; done
    done < <(scontrol show topology 2>/dev/null | sed -n '/ Level=0 /s/.* Nodes=\([^ ]*\).*/\1/p')
    for ((n = ${#hosts[@]} - 1; n >= 0; n--)); do
        switch=${switch_of[${hosts[n]}]:-0}
        later[$switch]=$((${later[$switch]:-0} + 1))
        echo "${later[$switch]} $n ${hosts[n]}"
    done | sort -k1,1nr -k2,2n | cut -d ' ' -f 3
}

# Makes the cluster's folder, with a line for each controller in the file `placement`.
create_cluster() {
    local host addresses=() leaders
    mapfile -t leaders < <(hosts_by_merit | tail -n $((${#hosts[@]} >= 3 ? 3 : 1)))
    for host in "${leaders[@]}"; do
        addresses+=("$(free_address "$host" "${addresses[@]}")")
    done
    local init=("$STENCIL" init --controllers "$(IFS=,; echo "${addresses[*]}")")
    # A project's folder cannot hold the cluster's keys if other accounts can write to it.
    if ! "${init[@]}" >/dev/null 2>&1; then
        STENCIL_CLUSTER=$at_home
        "${init[@]}" >/dev/null
    fi
    may_remove=1
    echo "$SLURM_JOB_NODELIST" >"$STENCIL_CLUSTER/nodelist"
    echo "$STENCIL_JOB" >"$STENCIL_CLUSTER/job-name"
    for n in "${!leaders[@]}"; do echo "${leaders[n]} ${addresses[n]}"; done >"$STENCIL_CLUSTER/placement"
}

# The cluster's folder names folders that are deleted at the end, so none that others could fill is believed.
is_own() { [[ $(stat --format=%u "$1" 2>/dev/null) == "$EUID" ]]; }
is_private() { is_own "$1" && [[ $(stat --format=%a "$1") == *00 ]]; }

refuse() {
    echo "stencil: $*" >&2
    exit 1
}

# An export that was never completed does not count. Anything else does, so that damage is reported.
holds_export() {
    local entry
    for entry in "$1"/*; do
        case ${entry##*/} in
        other-jobs | member_*) ;;
        export-*) [[ -e $entry/stencil.json || (-e $entry/zarr.json && ! -e $entry/stencil/draft.json) ]] && return 0 ;;
        *) [[ -e $entry ]] && return 0 ;;
        esac
    done
    return 1
}

exported_others() {
    local folder
    for folder in "$other_jobs"/*; do ! holds_export "$folder" || echo "${folder##*/}"; done
}

has_export() { holds_export "$restart" || [[ -n $(exported_others) ]]; }
# The names of the listed jobs, a line each, as JSON spells them. `unescaped` gives one as it is.
names() { sed -nE 's/.*"name":"(([^"\\]|\\.)*)".*/\1/p' | sort -u; }
unescaped() { sed 's/\\\(.\)/\1/g' <<<"$1"; }
unfinished() { grep -vE '"state":"(finished|cancelled)"' || true; }
is_allocated() { [[ " ${hosts[*]} " == *" $1 "* ]]; }
# A job is SIGNALING until its nodes have answered, so its handler of that signal may find it so.
is_preempted() { [[ $(squeue --noheader --jobs="$slurm_id" --Format=State,PreemptTime) =~ ^(RUNNING|SIGNALING)\ +[0-9] ]]; }
is_stranded() { [[ $("$STENCIL" jobs --json 2>/dev/null) =~ $STRANDED ]]; }

# Ends a recovery for the given reason. A requeued batch job then begins again, from the newest export.
give_up_stores() {
    # The checks that found fault with the stores may only have been cut short.
    ! is_preempted || exit "$OUT_OF_TIME"
    echo "$earlier_nodes" >"$STENCIL_CLUSTER/nodelist"
    may_remove=''
    if ((requeues == 0)) || ! has_export; then
        refuse "$1. If they are lost, submit the same line without STENCIL_RECOVER, which goes on from the newest export."
    fi
    stop_processes
    local kept=$SLURM_JOB_ID.$requeues
    mv "$STENCIL_CLUSTER" "${STENCIL_CLUSTER%/*}/stencil-$kept"
    echo "stencil: $1, so the stores on $earlier_nodes are set aside as stencil-$kept" >&2
    STENCIL_RECOVER='' exec bash "$0" "${command[@]}"
}

# Controllers that found no logs would make a new, empty cluster under the old one's keys.
check_logs() {
    local host count=0
    while read -r host _; do
        count=$((count + 1))
        is_allocated "$host" && on_node "$host" \
            bash -c "$(declare -f data_folder); [[ -s \$(data_folder controller)/log/log.redb ]]" || without_log+=("$host")
    done <"$STENCIL_CLUSTER/placement"
    ((2 * ${#without_log[@]} < count)) || give_up_stores "the controllers' logs on ${without_log[*]} are out of reach"
}

start_cluster() {
    local host address
    # A replacement that was cut short may have left an address that never became a controller's.
    cut -d ' ' -f 2 "$STENCIL_CLUSTER/placement" >"$STENCIL_CLUSTER/controllers"
    while read -r host address; do
        is_allocated "$host" || continue
        if [[ $earlier_nodes == "$SLURM_JOB_NODELIST" || " ${without_log[*]} " == *" $host "* ]]; then
            start_controller "$host" "$address"
        else
            # The nodes that could vouch for this log may be gone, but it is in the folder where it was written.
            start_controller "$host" "$address" --trust-disk
        fi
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

# If a controller's node is gone, another node takes its place, so that the next loss is survived too.
replace_controller() {
    local placement=$STENCIL_CLUSTER/placement host address gone='' old new spare
    while read -r host address; do
        is_allocated "$host" || gone=$host old=$address
    done <"$placement"
    [[ -n $gone ]] || return 0
    spare=$(hosts_by_merit | grep -vxFf <(cut -d ' ' -f 1 "$placement") | tail -n 1) || return
    new=$(free_address "$spare" "$(xargs <"$placement")") || return
    # The spare may itself have had a controller, which was replaced.
    on_node "$spare" bash -c "$(declare -f data_folder); rm -rf \"\$(data_folder controller)\"" || return
    sed -i "s/^$old\$/$new/" "$STENCIL_CLUSTER/controllers"
    start_controller "$spare" "$new" --join
    # It is refused until the new controller listens.
    local deadline=$((SECONDS + JOIN_SECONDS)) answer
    until answer=$("$STENCIL" replace-controller "$old" "$new" 2>&1); do
        ((SECONDS < deadline)) || { echo "$answer" >&2; return 1; }
        sleep 0.5
    done
    sed -i "s/^$gone .*/$spare $new/" "$placement"
    echo "stencil: a controller on $spare has replaced the one on $gone" >&2
}

# Prints the state of the latest job of this name, or nothing if there is none. Fails without a leader.
job_state() {
    "$STENCIL" jobs --json | { grep -F "\"name\":\"$1\"" || true; } | sed -n '$s/.*"state":"\([^"]*\)".*/\1/p'
}

# Makes each job that has an export from its newest one. The driver makes the others.
begin_job() {
    local name listed
    if ! has_export; then
        rm -f "$notes"/{commands,first-command,after-a-finished-job}
        echo "$line" >"$STENCIL_CLUSTER/first-command"
        [[ -z $member ]] || ! holds_export "$shared_restart" ||
            refuse "the export in $shared_restart may be another member's. Move it to $restart if it is this one's."
        return 0
    fi
    if [[ $SLURM_JOB_NAME == stencil && -z ${STENCIL_RESTART:-} ]] && grep -qsvxF -- "$line" "$notes/commands"; then
        refuse "$restart has the export of another command. Give this run a --job-name of its own," \
            "or set STENCIL_RESTART=$shared_restart to go on from that export."
    fi
    [[ ! -e $notes/after-a-finished-job || ${STENCIL_RERUN:-} == 0 ]] ||
        refuse "the script would repeat a job that has ended, over its results, on its way to the one" \
            "that was exported. Move those results away, and submit the same line with STENCIL_RERUN=0."
    echo "stencil: going on from the newest export in $restart" >&2
    mapfile -t listed < <(exported_others)
    for name in "${listed[@]}"; do "$STENCIL" resume "$other_jobs/$name" --name "$name" >&2; done
    holds_export "$restart" || return 0
    "$STENCIL" resume "$restart" >&2
    [[ -e $notes/after-a-finished-job ]] || is_rerun=1
}

# Readies the job of a cluster that has been started again. Nothing may be removed unless it is found.
recover_job() {
    local state jobs name listed job=$STENCIL_JOB
    jobs=$("$STENCIL" jobs --json)
    state=$(job_state "$job")
    # The command may have given its job another name than the batch job's.
    if [[ -z $state && -n $jobs ]] && grep -qsxF -- "$STENCIL_JOB" "$STENCIL_CLUSTER/job-name"; then
        name=$(names <<<"${jobs%%$'\n'*}")
        job=$(unescaped "$name") state=$(job_state "$name")
    fi
    # Slurm may requeue a batch job before its driver has opened anything.
    [[ -n $state || -z $jobs${STENCIL_RECOVER:-} ]] ||
        refuse "${STENCIL_CLUSTER##*/} has no job called $STENCIL_JOB; give the --job-name that it had."
    if [[ $state == cancelled || $jobs == *"$FINISHED"* ]]; then
        if ! grep -qvE '"state":"(finished|cancelled)"' <<<"$jobs"; then
            may_remove=1
            refuse "$job is $state already, so its driver is not run again."
        fi
        [[ ${STENCIL_RERUN:-} == 0 ]] || refuse "the script would repeat a job that has ended, over its results," \
            "on its way to a later one. Move those results away, and any exports in $restart," \
            "and add STENCIL_RERUN=0 to the recovery."
        # A later job that had failed would otherwise begin anew.
        mapfile -t listed < <(grep -F '"state":"failed"' <<<"$jobs" | names)
        for name in "${listed[@]}"; do
            "$STENCIL" retry "$(unescaped "$name")" >&2 || true
        done
    elif [[ -z $state || ($state == failed && ! $jobs =~ $HAS_WORK) ]]; then
        begin_job
    else
        [[ $state != failed ]] || "$STENCIL" retry "$job" >&2
        echo "stencil: going on from the stores that were kept on $earlier_nodes" >&2
        is_rerun=1
    fi
    may_remove=1
}

# Tells the batch script once the stores that remain have proved not to hold all of the checkpoint.
watch_stores() {
    local sound_at=$SECONDS began=$SECONDS
    while ((SECONDS - sound_at < STRANDED_SECONDS)); do
        sleep 5
        is_stranded || sound_at=$SECONDS
        ((sound_at - began < WATCH_SECONDS)) || return 0
    done
    kill -USR2 $$
}

# Slurm tells only the steps that a preemption's grace has begun, so this one passes that on.
watch_for_preemption() {
    until is_preempted; do
        on_node "$SLURMD_NODENAME" bash -c "trap 'exit 0' TERM USR2; slurm_id=$slurm_id; $(declare -f is_preempted)
            is_preempted || { sleep infinity & wait; }" || sleep 1
    done
    kill -USR1 $$
}

# Prints where the job with this name is exported, after noting what a resume must know. `$2` lists all jobs.
prepare_export() {
    local folder=$other_jobs/$1
    [[ $1 != "$STENCIL_JOB" ]] || folder=$restart
    mkdir -p "$notes" || return 1
    grep -qsxF -- "$line" "$notes/commands" || echo "$line" >>"$notes/commands" || return 1
    [[ -s $notes/first-command || ! -e $STENCIL_CLUSTER/first-command ]] ||
        cat "$STENCIL_CLUSTER/first-command" >"$notes/first-command" || return 1
    [[ $1 == "$STENCIL_JOB" || $2 != *"$FINISHED"* ]] || touch "$notes/after-a-finished-job" || return 1
    sync "$notes"/* "$notes" || return 1
    echo "$folder"
}

export_periodically() {
    local name listed jobs folder answer
    local -A asked=() said=() is_failing=()
    while :; do
        jobs=$("$STENCIL" jobs --json 2>/dev/null) || true
        mapfile -t listed < <(unfinished <<<"$jobs" | names)
        for name in "${listed[@]}"; do
            name=$(unescaped "$name")
            if [[ -n ${asked[$name]:-} ]]; then
                answer=$("$STENCIL" events "$name" --json 2>/dev/null | grep -E '"event":"export(ed|_failed)"' | tail -n 1 |
                    sed -nE '/"event":"export_failed"/s/.*"reason":"(([^"\\]|\\.)*)".*/\1/p') || true
                [[ -z $answer || -n ${is_failing[$name]:-} ]] || echo "stencil: an export of $name has failed: $answer" >&2
                is_failing[$name]=$answer
            elif answer=$({ folder=$(prepare_export "$name" "$jobs") && "$STENCIL" export "$name" "$folder" --every "$1"; } 2>&1); then
                asked[$name]=1
            elif [[ $answer != "${said[$name]:-}" && $answer != *"it has not run yet"* ]]; then
                said[$name]=$answer
                echo "stencil: $name has no periodic exports yet: $answer" >&2
            fi
        done
        sleep 5
    done
}

# Exports a job, and holds it there. While no controller leads the outcome is unknown, so it asks again under one key.
export_job() {
    local key=export-$SLURM_JOB_ID-$RANDOM$RANDOM code
    for _ in {1..20}; do
        "$STENCIL" export "$@" --last --key "$key" >&2 && return 0
        code=$?
        ((code == 4)) || break
    done
    return 1
}

# An answer without a leader may be out of date.
current_jobs() { "$STENCIL" status --json | grep '"leader":true' >/dev/null && "$STENCIL" jobs --json; }

# Exports each job that has not finished or been cancelled. Fails if the stores may still hold work.
export_work() {
    local jobs listed spelt name folder answer unsafe=()
    jobs=$(current_jobs) || return 1
    mapfile -t listed < <(unfinished <<<"$jobs" | names)
    for spelt in "${listed[@]}"; do
        name=$(unescaped "$spelt")
        folder=$(prepare_export "$name" "$jobs") || return 1
        if answer=$(export_job "$name" "$folder" 2>&1); then
            is_exported=1
        else
            # An export also fails if the job finishes meanwhile.
            jobs=$(current_jobs) || return 1
            ! has_work "$spelt" "$answer" <<<"$jobs" || unsafe+=("$name")
        fi
        echo "$answer" >&2
    done
    [[ $jobs != *"$FINISHED"* ]] || has_finished=1
    ((${#unsafe[@]} == 0))
}

# Whether a listed job, whose export gave this answer, has a checkpoint. The list shows no provisional one.
has_work() {
    local listed
    listed=$(grep -F "\"name\":\"$1\"") || return 0
    listed=$(unfinished <<<"$listed")
    [[ -n $listed && ($listed =~ $HAS_WORK || ! $2 =~ $NO_CHECKPOINT) ]]
}

has_only_finished_jobs() {
    local jobs
    jobs=$(current_jobs) && [[ $jobs == *"$FINISHED"* && -z $(unfinished <<<"$jobs") ]]
}

# A batch job that was queued to carry this run on must not repeat it. One that is submitted later may.
# Without an export to carry on from, that is one which waits for another, and is the same in every way.
# `$1` is `finished` if the driver has succeeded, and `ended` if only a job of its has.
tell_queued_jobs() {
    local id dependency repeat=$whole_line$'\n'$drivers_line
    ! has_export || repeat=$line
    while read -r id dependency; do
        [[ $id == *"$member" && ($repeat == "$line" || $dependency == *unfulfilled*) ]] || continue
        mkdir -p "$notes" && echo "$repeat" >"$notes/$1-before-$id" && sync "$notes"/* "$notes"
    done < <(squeue --noheader --me --array --name="$SLURM_JOB_NAME" --states=PENDING --format='%i %E')
}

# Whether the queued batch jobs of this run were told that, and this is one of them.
was_told() { grep -qsxF -e "$line" -e "$submitted_as" "$notes/$1-before-$slurm_id"; }

# Tells queued batch jobs as soon as the job has finished, since this one may be cut short with no warning.
watch_for_finish() {
    local is_told=''
    while sleep 2; do
        if [[ $(job_state "$STENCIL_JOB") == finished ]] || has_only_finished_jobs; then
            [[ -n $is_told ]] || { tell_queued_jobs ended && is_told=1; } || true
        elif [[ -n $is_told ]] && current_jobs >/dev/null; then
            rm -f "$notes"/ended-before-* && is_told=''
        fi
    done 2>/dev/null
}

# Sets `driver_command`. The line that began this run from another's export goes on from its own, once it has one.
choose_driver_command() {
    driver_command=("$@")
    # The words after an MPI program's name are its own.
    [[ -n $is_rerun && ${1##*/} == stencil && ${2:-} != mpirun ]] && grep -qsxF -- "$line" "$notes/first-command" || return 0
    driver_command=()
    while (($# > 0)) && [[ $1 != -- ]]; do
        case $1 in
        --resume-from) shift ;;
        --resume-from=*) ;;
        *) driver_command+=("$1") ;;
        esac
        shift
    done
    driver_command+=("$@")
}

# Runs a function in the background, until the clean-up. Bash reports the killing of any job that it owns.
in_background() {
    "$@" &
    watchers+=($!)
    disown $!
}

stop_processes() {
    kill -KILL "${watchers[@]}" ${driver:+"$driver"} 2>/dev/null || true
    [[ -n $is_terminated ]] || scancel --signal=USR2 "$slurm_id" || true
    # A step that is only just starting misses that, and Slurm refuses it while it ends the batch job.
    # shellcheck disable=SC2046  # They are several process ids.
    while kill -USR2 $(jobs -pr); do
        sleep 1
    done
} 2>/dev/null

clean_up() {
    local code=$? nodelist
    set +e
    trap '' USR1 USR2 TERM
    kill -KILL "${watchers[@]}" 2>/dev/null
    watchers=()
    if [[ -n $may_remove ]] && { [[ -z $may_hold_work ]] || { [[ -z $is_terminated ]] && export_work; }; }; then
        # Slurm may go on to requeue a batch job that it has warned, or whose driver it has cut short.
        [[ -z $driver$is_warned || -z $has_finished || -n $is_exported ]] ||
            (set -o noclobber; : >"$finished_mark")
        echo -n "${is_exported:+exported}" >"$STENCIL_CLUSTER/disposable"
    elif [[ -n $may_hold_work ]]; then
        is_exported=''
        nodelist=$(cat "$STENCIL_CLUSTER/nodelist" 2>/dev/null || echo "$SLURM_JOB_NODELIST")
        echo "stencil: the work is not exported, so the nodes keep their stores. To go on from them," \
            "submit the same line with STENCIL_RECOVER=${STENCIL_CLUSTER##*-} and --nodelist=$nodelist" >&2
    fi
    [[ -z $has_finished || -n $is_exported ]] || tell_queued_jobs ended
    ((code == OUT_OF_TIME)) && [[ -z $is_exported ]] && code=1
    stop_processes
    [[ ! -e $STENCIL_CLUSTER/disposable ]] || rm -rf "$STENCIL_CLUSTER"
    # Slurm takes a batch job that exits within its grace period for complete, and does not requeue it.
    trap 'exit "$code"' TERM
    if [[ -z $has_driver_ended ]] && is_preempted; then
        echo "stencil: waiting for Slurm to requeue or cancel this batch job" >&2
        sleep infinity &
        wait $!
    fi
    exit "$code"
}

on_warning() {
    trap '' USR1
    if is_preempted; then echo "stencil: this batch job is being preempted"; else echo "stencil: the time limit is near"; fi >&2
    [[ -n $driver ]] || exit "$OUT_OF_TIME"
    is_warned=1
}

# Waits for the driver, and sets `code`. A warning ends that wait only if something is left to carry on:
# once the jobs have finished, their results are in the driver alone.
await_driver() {
    code=0
    [[ -n $is_warned ]] || wait "$driver" || code=$?
    [[ -n $is_warned ]] || return 0
    # Steps beyond the export would change files that a resume needs as they were.
    touch "$STENCIL_HALT" || true
    if export_work; then
        if [[ -n $has_finished ]] && { [[ -z $is_exported ]] || has_only_finished_jobs; }; then
            echo "stencil: the job has finished, so its driver has the time that is left" >&2
            rm -f "$STENCIL_HALT"
            tell_queued_jobs ended || true
            code=0 is_exported=''
            wait "$driver" || code=$?
            return 0
        fi
        may_hold_work=''
    fi
    exit "$OUT_OF_TIME"
}

[[ ${STENCIL_EXPORT_EVERY:-} != *[^0-9.]* ]] || refuse "give STENCIL_EXPORT_EVERY as a number of seconds, with no unit."
driver='' has_driver_ended='' has_finished='' is_exported='' is_recovery='' is_rerun='' is_terminated=''
is_warned='' may_hold_work='' may_remove=''
earlier_nodes=$SLURM_JOB_NODELIST watchers=() without_log=()
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ! is_private "$STENCIL_CLUSTER" && is_private "$at_home"; then STENCIL_CLUSTER=$at_home; fi
# The folder is there already in a recovery, and when Slurm has requeued this batch job under its old id.
if was_told finished; then
    echo "stencil: $STENCIL_JOB finished while this batch job was queued, so it is not run again" >&2
    exit 0
elif was_told ended && [[ ${STENCIL_RERUN:-} != 0 ]]; then
    refuse "a job of $STENCIL_JOB finished while this batch job was queued, but its driver did not succeed." \
        "To run that job again, move its results away, and submit the same line with STENCIL_RERUN=0."
elif is_own "$finished_mark"; then
    rm "$finished_mark"
    refuse "$STENCIL_JOB had finished before this batch job was requeued, so its driver is not run again."
elif ((requeues > 0)) && is_private "$STENCIL_CLUSTER" && [[ -s $STENCIL_CLUSTER/disposable ]]; then
    # The earlier run had exported its job, and was killed as it cleaned up.
    rm -rf "$STENCIL_CLUSTER"
elif [[ -e $STENCIL_CLUSTER/disposable ]]; then
    refuse "an earlier run had nothing left to keep. Delete ${STENCIL_CLUSTER##*/}, and see its output for how it ended."
elif is_private "$STENCIL_CLUSTER" && [[ -s $STENCIL_CLUSTER/placement ]]; then
    is_recovery=1 may_hold_work=1 earlier_nodes=$(<"$STENCIL_CLUSTER/nodelist")
elif ((requeues > 0)) && [[ ! -e $STENCIL_CLUSTER ]] && has_export; then
    # If this was a recovery, its earlier run has exported what the stores held.
    STENCIL_RECOVER=''
elif [[ -n ${STENCIL_RECOVER:-} || -e $STENCIL_CLUSTER ]]; then
    refuse "$STENCIL_CLUSTER holds no cluster of yours to go on from. Submit from the folder in which that job ran, or start afresh." \
        "If it is yours, and nobody else has changed it, make it private with chmod 700."
fi
trap clean_up EXIT
# The batch script itself gets a TERM only when Slurm wants the nodes back at once.
trap 'is_terminated=1; exit 143' TERM
trap on_warning USR1
trap 'give_up_stores "$NO_COPIES"' USR2

((requeues == 0)) || echo "stencil: this batch job was requeued, and now runs on $SLURM_JOB_NODELIST" >&2
in_background watch_for_preemption
if [[ -n $is_recovery ]]; then
    check_logs
    start_cluster
    await_nodes || give_up_stores "the controllers elect no leader from their logs"
    replace_controller || echo "stencil: a lost controller could not be replaced, so the cluster cannot lose another" >&2
    recover_job
    echo "$SLURM_JOB_NODELIST" >"$STENCIL_CLUSTER/nodelist"
    in_background watch_stores
else
    create_cluster
    start_cluster
    await_nodes
    begin_job
fi
may_hold_work=1
in_background watch_for_finish
export STENCIL_HALT=$STENCIL_CLUSTER/.stencil-halt-$$-$RANDOM
if [[ -n ${STENCIL_EXPORT_EVERY:-} ]]; then
    in_background export_periodically "$STENCIL_EXPORT_EVERY"
fi

# A driver that is killed carries on when it is run again, unless a job of its has ended. It would then begin
# a new job over the results. STENCIL_RERUN has the leader refuse that, since a job can end at any moment.
choose_driver_command "$@"
for _ in 1 2 3 4 5; do
    STENCIL_RERUN=$is_rerun STENCIL_JOB_FAMILY=$$-$RANDOM:$STENCIL_JOB "${driver_command[@]}" &
    driver=$!
    await_driver
    driver='' is_rerun=1
    ((code > 128)) || break
    if [[ $(job_state "$STENCIL_JOB") =~ ^($ENDED)$ || $("$STENCIL" jobs --json) == *"$FINISHED"* ]]; then
        echo "stencil: the driver was killed after a job of its had ended, so it is not run again" >&2
        break
    fi
done
if ((code != 0)) && [[ -n $is_recovery ]] && is_stranded; then give_up_stores "$NO_COPIES"; fi
has_driver_ended=1
((code != 0)) || tell_queued_jobs finished || true
exit "$code"
