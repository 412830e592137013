#!/usr/bin/env bash
# Tests stencil.sbatch against a real Slurm of its own on this host. Run as root:
#
#     test.sh VENV [TEST...]
#
# VENV is a Python environment that has Stencil and xarray.
# Each test has a Slurm to itself, with four slurmd daemons, so that a job can span nodes and lose one.
# The tests mostly wait, so SLURM_TESTS_AT_ONCE of them run side by side: by default 10.

set -euo pipefail
venv=$(realpath "$1") chosen_tests=("${@:2}")
STENCIL=$venv/bin/stencil STENCIL_PYTHON=$venv/bin/python
script=$(realpath "$(dirname "$0")/stencil.sbatch")
if ! command -v slurmctld slurmd munged sbatch | awk 'END { exit NR != 4 }'; then
    echo "Install Slurm and MUNGE first, as \`make slurm\` does"
    exit 1
fi

export STENCIL STENCIL_PYTHON STENCIL_CONFIG=''
export STENCIL_NODE_OPTIONS="--cores 2"
unset STENCIL_CLUSTER STENCIL_JOB STENCIL_RERUN
# Its tasks only wait, so it takes about 20 s on four nodes of any host.
readonly JOB=(bench ring --grid 4x4 --steps 500 --task-us 5000 --kernel wait --json)
readonly SLOW='preempt|one_other_node|lacks|finds_no_work|killed_driver|two_nodes|of_another|any_name'

eventually() {
    local deadline=$((SECONDS + 180))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || { echo "gave up waiting for: $*"; return 1; }
        sleep 0.2
    done
}

queue_is_empty() { [[ -z $(squeue --noheader) ]]; }
nodes_are_idle() { [[ $(sinfo --noheader --states=idle --format=%D) == 4 ]]; }
# No pipe: a reader that left at the first match would fail the writer, and so the test.
has_event() { [[ $("$STENCIL" events "$1" --cluster "stencil-$id" --json) == *"\"event\":\"$2\""* ]]; }

finish() {
    local code=$?
    ((code == 0)) || tail -n 30 "$root"/*.log "$root"/work/*.out
    if scancel --user=root 2>/dev/null; then eventually queue_is_empty || true; fi
    kill "${daemons[@]}" 2>/dev/null || true
    wait
    rm -rf "$root"
    exit $code
}

# Starts the Slurm of the test with this number, and enters its working folder.
start_slurm() {
    root=$(mktemp -d) daemons=()
    export STENCIL_SCRATCH=$root/scratch SLURM_CONF=$root/slurm.conf
    trap finish EXIT
    # Nothing holds a port between its choice and its use, so these lie below all that clusters choose,
    # in a range that no other test has.
    local -A chosen=()
    local span=$((4000 / ${#tests[@]}))
    while ((${#chosen[@]} < 5)); do
        local port=$((2000 + $1 * span + RANDOM % span))
        grep -qs "$(printf ':%04X ' "$port")" /proc/net/tcp{,6} || chosen[$port]=1
    done
    local ports=("${!chosen[@]}") n
    mkdir -p "$root"/{state,scratch,work,n1,n2,n3,n4}
    chmod 755 "$root"
    (umask 077; head -c 128 /dev/urandom >"$root/munge.key")
    cat >"$SLURM_CONF" <<EOF
ClusterName=stencil-test
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=${ports[0]}
SlurmUser=root
AuthInfo=socket=$root/munge.socket
StateSaveLocation=$root/state
SlurmdSpoolDir=$root/%n
SlurmctldPidFile=$root/slurmctld.pid
SlurmdPidFile=$root/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
ReturnToService=2
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES State=UP GraceTime=60
PartitionName=urgent Nodes=ALL State=UP PriorityTier=2
EOF
    for n in 1 2 3 4; do
        echo "NodeName=n$n NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 Port=${ports[n]} CPUs=2"
    done >>"$SLURM_CONF"
    if [[ ${tests[$1]} == *switch* ]]; then
        echo TopologyPlugin=topology/tree >>"$SLURM_CONF"
        printf 'SwitchName=%s\n' 'a Nodes=n1' 'b Nodes=n2' 'c Nodes=n[3-4]' 'top Switches=a,b,c' >"$root/topology.conf"
    fi
    munged --foreground --force --key-file="$root/munge.key" --socket="$root/munge.socket" \
        --pid-file="$root/munge.pid" --seed-file="$root/munge.seed" >"$root/munge.log" 2>&1 &
    daemons+=($!)
    eventually test -S "$root/munge.socket"
    slurmctld -D >"$root/slurmctld.log" 2>&1 &
    daemons+=($!)
    for node in n1 n2 n3 n4; do
        slurmd -D -N $node >"$root/$node.log" 2>&1 &
        daemons+=($!)
    done
    eventually nodes_are_idle
    cd "$root/work"
}

submit() {
    local name=$1 nodes=$2
    shift 2
    id=$(sbatch --parsable --nodes="$nodes" ${ON:+--nodelist="$ON"} --time=30 --job-name="$name" "$script" "$STENCIL" "$@")
}

expect_code() {
    eventually queue_is_empty
    scontrol show job "$id" | grep -q "ExitCode=$1:0" || { echo "job $id did not exit with $1"; return 1; }
}

# The job ends with this exit code, and leaves no process or folder behind.
expect_end() {
    expect_code "$1"
    [[ -z $(compgen -G 'stencil-*') && -z $(ls -A "$STENCIL_SCRATCH") ]] || { echo "job $id left a folder"; return 1; }
    ! pgrep --list-full --full -- "--data $STENCIL_SCRATCH"
}

expect_digest() {
    local reference
    reference=$("$STENCIL" "$@" --reference | grep -o '"digest":"[^"]*"')
    grep -qF "$reference" "slurm-$id.out" || { echo "job $id did not print $reference"; return 1; }
}

test_one_node() {
    submit small 1 bench ocean --steps 10 --task-us 100 --json
    expect_end 0
    expect_digest bench ocean --steps 10 --task-us 100 --json
}

test_a_failed_driver_fails_the_batch_job() {
    submit bad 1 bench ring --grid nonsense
    expect_end 2
}

test_the_time_limit_exports_and_a_smaller_allocation_resumes() {
    submit long 4 "${JOB[@]}"
    eventually has_event long committed
    scancel --batch --signal=USR1 "$id"
    expect_end 75
    submit long 3 "${JOB[@]}"
    expect_end 0
    grep -q "long waits at iteration [1-9]" "slurm-$id.out"
    expect_digest "${JOB[@]}"
}

test_an_mpi_job_is_exported_and_resumed() {
    export XDG_CACHE_HOME=$root/cache
    "$STENCIL" mpicc "${script%/*}/../../python/tests/mpi_model.c" -o model
    local words=(-n 5 "$PWD/model" 4000 history) file
    submit ranks 4 mpirun "${words[@]}"
    eventually test -e log.history.20
    scancel --batch --signal=USR1 "$id"
    expect_end 75
    submit ranks 1 mpirun "${words[@]}"
    mkdir plain
    "$STENCIL" mpirun --reference --wdir plain "${words[@]}" >/dev/null 2>&1
    expect_end 0
    grep -q "ranks waits at iteration [1-9]" "slurm-$id.out"
    for file in plain/*; do cmp "$file" "${file#*/}"; done
}

# The node has a controller, a worker and copies of the checkpoint.
test_a_lost_node_is_survived() {
    submit hardy 4 "${JOB[@]}" --checkpoint-every 1
    eventually has_event hardy checkpoint_saved
    scontrol update NodeName=n4 State=DOWN Reason=test
    eventually has_event hardy resumed
    rm -rf "$STENCIL_SCRATCH"/*-n4-*
    expect_end 0
    expect_digest "${JOB[@]}"
}

test_zones_follow_the_switches_and_the_interface_can_be_chosen() {
    STENCIL_INTERFACE=absent submit astray 4 "${JOB[@]}"
    expect_end 1
    grep -q "no IPv4 address on absent" "slurm-$id.out"
    STENCIL_INTERFACE=lo submit racked 4 "${JOB[@]}" --checkpoint-every 1
    eventually has_event racked checkpoint_saved
    local status
    status=$("$STENCIL" status --cluster "stencil-$id")
    [[ $(grep '^controller' <<<"$status" | grep -o 'zone top\.[abc]' | sort -u | wc -l) == 3 ]]
    [[ $(grep -c '^node.*zone top\.c' <<<"$status") == 2 ]]
    expect_end 0
    expect_digest "${JOB[@]}" --checkpoint-every 1
}

# Its kernel blows up at step 30 if it is given the argument `unstable`. With `stuck`, its first driver stops there.
# With `unsaved`, no checkpoint is due before the end.
write_model() {
    cat >model.py <<'EOF'
import os, sys, time, stencil

def advance(u, step):
    time.sleep(0.05)
    u += float("nan") if step == 30 and "unstable" in ARGUMENTS else 1

ARGUMENTS = sys.argv[1:]
with stencil.Job(checkpoint_every=3600 if "unsaved" in ARGUMENTS else 0.2) as job:
    u = job.grid((8,), (4,)).field("u")
    for step in job.steps(40):
        job.launch(advance, stencil.write(u), step)
        float(u.sum())
        if step == 30 and "stuck" in ARGUMENTS and not os.path.exists("stuck"):
            open("stuck", "w").close()
            time.sleep(600)
    print("the total is", float(u.sum()))
EOF
}

test_a_job_that_blows_up_is_exported_and_goes_on_when_it_is_fixed() {
    write_model
    submit sea 3 run model.py -- unstable
    expect_end 1
    "$STENCIL_PYTHON" -c 'import sys, xarray; export = xarray.open_zarr(sys.argv[1])
assert 0 < export.attrs["iteration"] <= export.u.min() <= 30' sea.restart/export-*
    submit sea 4 run model.py
    expect_end 0
    grep -q "sea waits at iteration [1-9]" "slurm-$id.out"
    grep -q "the total is 320.0" "slurm-$id.out"
}

test_a_job_that_fails_before_any_checkpoint_leaves_nothing() {
    echo 'import stencil; stencil.Job().misspelt()' >typo.py
    submit typo 3 run typo.py
    expect_end 1
}

# Submits a job on the stores that the last one has kept.
recover() {
    grep -q "STENCIL_RECOVER=$id " "slurm-$id.out"
    STENCIL_RECOVER=$id submit "$@"
}

test_stores_are_kept_if_the_export_fails() {
    write_model
    STENCIL_RESTART=/dev/null/nowhere submit kept 4 run model.py -- unstable
    expect_code 1
    # The recovered job blows up again, and this time it is exported.
    recover kept 4 run model.py -- unstable
    expect_end 1
    submit kept 3 run model.py
    expect_end 0
    grep -q "kept waits at iteration [1-9]" "slurm-$id.out"
    grep -q "the total is 320.0" "slurm-$id.out"
}

test_stores_are_kept_if_slurm_ends_the_job() {
    submit cut 4 "${JOB[@]}" --checkpoint-every 1
    eventually has_event cut checkpoint_saved
    scancel "$id"
    eventually queue_is_empty
    local first=$id
    recover cut 4 "${JOB[@]}" --checkpoint-every 1
    id=$first eventually has_event cut resumed
    expect_end 0
    expect_digest "${JOB[@]}"
}

is_pending() { [[ $(squeue --noheader --jobs="$id" --format=%T) == PENDING ]]; }

# Slurm holds a requeued job back for two minutes, unless it is told otherwise.
release() {
    eventually is_pending
    # Slurm does not launch a job in the second in which it revoked that job's last credential.
    sleep 2
    scontrol update JobId="$id" StartTime=now "$@"
}

requeue() {
    scontrol requeue "$id"
    release "$@"
}

has_logged() { grep -q -- "$1" "slurm-$id.out"; }

# The log has lines that match these patterns, in this order.
expect_log() {
    local pattern
    pattern=$(printf '%s.*' "$@")
    [[ $(<"slurm-$id.out") =~ $pattern ]] || { echo "the log of job $id does not match $pattern"; return 1; }
}

# Has a job of a higher priority take this node, and keep it until the preempted job has run again.
preempt() {
    local urgent
    urgent=$(sbatch --parsable --partition=urgent --nodelist="$1" --output=/dev/null --wrap='sleep 600')
    eventually has_logged "waiting for Slurm"
    [[ $(squeue --noheader --jobs="$id" --format=%T) == RUNNING ]]
    compgen -G '*.restart/export-*/stencil.json' >/dev/null
    release ReqNodeList="$2"
    eventually has_logged "was requeued"
    scancel "$urgent"
}

test_a_preempted_job_is_exported_in_its_grace_and_goes_on_elsewhere() {
    write_model
    ON=n1,n2,n3 submit sea 3 run model.py -- stuck unsaved
    eventually test -e stuck
    preempt n3 n1,n2,n4
    expect_end 0
    expect_log "3 of 3 nodes joined" "being preempted" "was requeued" "from the newest export" \
        "sea waits at iteration 30" "the total is 320.0"
}

test_a_preemption_that_begins_with_the_users_signal_is_survived_too() {
    echo SlurmctldParameters=preempt_send_user_signal >>"$SLURM_CONF"
    scontrol reconfigure
    ON=n1,n2,n3 submit warned 3 "${JOB[@]}"
    eventually has_event warned committed
    preempt n1 n2,n3,n4
    expect_end 0
    expect_log "being preempted" "was requeued" "from the newest export" "warned waits at iteration [1-9]"
    expect_digest "${JOB[@]}"
}

# The second move leaves one of the first three controllers, and brings back a node with old folders.
test_a_job_that_is_requeued_with_one_other_node_goes_on_from_its_stores() {
    ON=n1,n2,n3 submit moved 3 "${JOB[@]}" --checkpoint-every 1
    eventually has_event moved checkpoint_saved
    requeue ReqNodeList=n1,n2,n4
    eventually has_logged "from the stores"
    eventually has_event moved resumed
    requeue ReqNodeList=n1,n3,n4
    rm -r "$STENCIL_SCRATCH"/*-n2-*
    expect_end 0
    expect_log "3 of 3 nodes joined" "was requeued" "n4 has replaced the one on n3" "from the stores" \
        "was requeued" "n3 has replaced the one on n2" "from the stores"
    expect_digest "${JOB[@]}"
}

# Exports a job at step 30, and requeues it with one other node after deleting these data folders.
expect_fallback_without() {
    write_model
    ON=n1,n2,n3 submit sea 3 run model.py -- stuck
    eventually test -e stuck
    "$STENCIL" export sea sea.restart --cluster "stencil-$id"
    scontrol requeue "$id"
    eventually is_pending
    # shellcheck disable=SC2086  # It is a pattern.
    rm -r "${STENCIL_SCRATCH:?}"/$1
    release ReqNodeList=n1,n2,n4
    expect_code 0
    expect_log "3 of 3 nodes joined" "was requeued" "$2" "set aside as stencil-$id.1" "from the newest export" \
        "sea waits at iteration 30" "the total is 320.0"
    [[ $(echo stencil-*) == "stencil-$id.1" ]]
    sort -u "stencil-$id.1"/folder-* | xargs rm -rf "stencil-$id.1"
    expect_end 0
}

test_a_requeued_job_that_lacks_most_logs_goes_on_from_its_export() {
    expect_fallback_without '*-n2-*' "logs on n2 n3 are out of reach"
}

test_a_requeued_job_that_lacks_its_checkpoint_goes_on_from_its_export() {
    expect_fallback_without '*-n[12]-node-*' "copies that the checkpoint needs are out of reach"
}

test_a_requeued_job_goes_on_from_its_stores() {
    submit again 4 "${JOB[@]}" --checkpoint-every 1
    eventually has_event again checkpoint_saved
    requeue
    eventually has_event again resumed
    expect_end 0
    expect_digest "${JOB[@]}"
}

test_a_requeued_job_goes_on_under_the_name_that_its_command_gave_it() {
    write_model
    submit sea 1 run model.py --name other -- stuck
    eventually test -e stuck
    requeue
    expect_end 0
    expect_log "from the stores" "the total is 320.0"
}

test_a_job_that_is_requeued_on_other_nodes_keeps_its_stores() {
    write_model
    ON=n1 submit moved 1 run model.py -- stuck
    eventually test -e stuck
    requeue ReqNodeList=n2
    expect_code 1
    grep -q "logs on n1 are out of reach" "slurm-$id.out"
    grep -q -- "--nodelist=n1$" "slurm-$id.out"
    ON=n1 recover moved 1 run model.py -- stuck
    expect_end 0
    grep -q "the total is 320.0" "slurm-$id.out"
}

test_a_recovery_that_finds_no_work_removes_nothing() {
    write_model
    STENCIL_RESTART=/dev/null/nowhere submit astray 4 run model.py -- unstable
    expect_code 1
    local first=$id
    mv "$STENCIL_SCRATCH" "$root/unmounted"
    recover astray 4 run model.py
    expect_code 1
    mv -T "$root/unmounted" "$STENCIL_SCRATCH"
    STENCIL_RECOVER=$first submit misnamed 4 run model.py
    expect_code 1
    # The folders are found where they were, whatever this run's scratch folder is.
    STENCIL_SCRATCH=$root/elsewhere STENCIL_RECOVER=$first submit astray 4 run model.py -- unstable
    expect_end 1
    grep -q "astray will go on from its checkpoint" "slurm-$id.out"
    submit astray 3 run model.py
    expect_end 0
    grep -q "the total is 320.0" "slurm-$id.out"
}

# It notes each opening of a job in the file `opened`, and is killed or hangs where its argument says.
write_mortal() {
    rm -f opened .stencil-lingering analysing
    cat >mortal.py <<'EOF'
import os, sys, time, stencil

is_first, when = not os.path.exists("opened"), sys.argv[1]
if not is_first and when == "finishing":
    open(".stencil-go", "w").close()
    os.system(f"{os.environ['STENCIL']} wait mortal")

def linger(is_last):
    if is_last:
        open(".stencil-lingering", "w").close()
    while is_last and when == "finishing" and not os.path.exists(".stencil-go"):
        time.sleep(0.1)

with stencil.Job() as job:
    os.system("echo >>opened")
    job.graph(1)
    # A driver waits for the first launch of a kernel, so it can only finish ahead of a later one.
    job.launch(linger, False)
    if is_first and when == "finishing":
        os.system(f"(until test -e .stencil-lingering; do sleep 0.1; done; sleep 3; kill -9 {os.getpid()}) &")
    job.launch(linger, True)
    if is_first and when == "running":
        os.kill(os.getpid(), 9)
if when == "later":
    with stencil.Job(driver_grace=1) as job:
        job.graph(1)
        if is_first:
            os.kill(os.getpid(), 9)
if when == "analysing":
    os.kill(os.getpid(), 9)
if is_first and when == "hanging":
    open("analysing", "w").close()
    time.sleep(600)
EOF
}

test_a_killed_driver_is_run_again_only_while_its_job_is_live() {
    local case when code openings
    for case in "running 0 2" "finishing 3 1" "analysing 137 1" "later 137 1"; do
        read -r when code openings <<<"$case"
        write_mortal
        submit mortal 1 run mortal.py -- "$when"
        expect_end "$code"
        [[ $(wc -l <opened) == "$openings" ]]
    done
}

test_a_finished_job_is_run_again_for_a_later_ones_sake_only_if_the_user_asks() {
    rm -f opened
    cat >staged.py <<'EOF'
import os, subprocess, time, stencil

def add(u):
    u += 1

is_first = not os.path.exists("opened")
with stencil.Job() as job:
    os.system("echo >>opened")
    job.graph(1)
with stencil.Job(checkpoint_every=0.2, driver_grace=5) as job:
    u = job.grid((8,), tiles=(4,)).field("u")
    for step in job.steps(10):
        job.launch(add, stencil.write(u))
        job.wait()
        time.sleep(0.3)
        while is_first and step == 8:
            if b"checkpoint_saved" in subprocess.check_output([os.environ["STENCIL"], "events", job.name, "--json"]):
                os.kill(os.getpid(), 9)
    print("the total is", float(u.sum()))
EOF
    STENCIL_RESTART=/dev/null/nowhere submit staged 4 run staged.py
    expect_code 137
    local first=$id
    STENCIL_RECOVER=$first submit staged 4 run staged.py
    expect_code 1
    grep -q "STENCIL_RERUN=0" "slurm-$id.out"
    [[ $(wc -l <opened) == 1 ]]
    STENCIL_RERUN=0 STENCIL_RECOVER=$first submit staged 4 run staged.py
    expect_end 0
    grep -q "the total is 80.0" "slurm-$id.out"
}

test_a_folder_that_another_account_planted_is_not_believed() {
    mkdir -p "$root/precious/log" planted
    echo kept >"$root/precious/log/log.redb"
    echo "n1 127.0.0.1:1" >planted/placement
    echo "$root/precious" >planted/folder-n1-controller
    chown -R nobody planted
    mv planted stencil-planted
    STENCIL_RECOVER=planted ON=n1 submit misled 1 run model.py
    expect_code 1
    grep -q "holds no cluster of yours" "slurm-$id.out"
    # In a project's folder, another account can also rename and fill an open folder of the user's.
    chown "$EUID" stencil-planted
    chmod 775 stencil-planted
    STENCIL_RECOVER=planted ON=n1 submit misled 1 run model.py
    expect_code 1
    grep -q "holds no cluster of yours.*chmod 700" "slurm-$id.out"
    rm -r stencil-planted
}

test_a_project_folder_that_others_can_write_does_not_hold_the_keys() {
    write_model
    rm -f stuck
    mkdir "$root/home"
    chmod 777 .
    HOME=$root/home ON=n1 submit shared 1 run model.py -- stuck
    eventually test -e stuck
    [[ -e $root/home/stencil-$id/cluster.access ]]
    requeue
    expect_end 0
    grep -q "the total is 320.0" "slurm-$id.out"
    chmod 755 .
    rmdir "$root/home"
}

test_a_job_that_is_requeued_after_it_has_finished_is_not_run_again() {
    write_mortal
    ON=n1 submit mortal 1 run mortal.py -- hanging
    eventually test -e analysing
    requeue
    expect_end 1
    [[ $(wc -l <opened) == 1 ]]
}

# A job that is preempted is warned first.
test_a_job_that_has_finished_and_was_warned_is_not_run_again_by_a_requeue() {
    write_mortal
    ON=n1 submit mortal 1 run mortal.py -- hanging
    eventually test -e analysing
    scancel --batch --signal=USR1 "$id"
    eventually has_logged "has the time that is left"
    requeue
    expect_end 1
    [[ $(wc -l <opened) == 1 ]]
}

test_a_warning_leaves_a_finished_jobs_driver_the_time_to_save_its_result() {
    cat >late.py <<'EOF'
import os, time, stencil

with stencil.Job() as job:
    job.graph(1)
open("analysing", "w").close()
while not os.path.exists("go"):
    time.sleep(0.1)
open("result", "w").close()
EOF
    submit late 1 run late.py
    eventually test -e analysing
    scancel --batch --signal=USR1 "$id"
    eventually has_logged "time limit is near"
    sleep 2
    touch go
    expect_code 0
    rm result
    # Slurm may still requeue a batch job that it has warned.
    requeue
    expect_end 1
    [[ ! -e result ]]
}

test_one_or_two_nodes_export_at_the_time_limit() {
    write_model
    local nodes
    for nodes in 1 2; do
        rm -rf stuck sea.restart
        submit sea $nodes run model.py -- stuck
        eventually test -e stuck
        scancel --batch --signal=USR1 "$id"
        expect_end 75
        submit sea 1 run model.py
        expect_end 0
        expect_log "sea waits at iteration 30" "the total is 320.0"
    done
}

test_no_run_goes_on_from_the_export_of_another() {
    write_model
    SBATCH_ARRAY_INX=1 submit sweep 3 run model.py -- unstable
    expect_end 1
    SBATCH_ARRAY_INX=1-2 submit sweep 1 run model.py
    expect_end 0
    grep -q "sweep_1 waits at iteration [1-9]" "slurm-${id}_1.out"
    [[ $(<"slurm-${id}_2.out") != *"waits at"* ]]
    echo 'import stencil; stencil.Job().misspelt()' >typo.py
    submit stencil 1 run typo.py
    expect_end 1
    submit stencil 3 run model.py -- unstable
    expect_end 1
    [[ $(<stencil.restart/.batch/commands) != *typo* ]]
    submit stencil 1 run model.py
    expect_end 1
    has_logged "export of another command"
    STENCIL_RESTART=$PWD/stencil.restart submit stencil 1 run model.py
    expect_end 0
    expect_log "stencil waits at iteration [1-9]" "the total is 320.0"
}

test_the_last_member_of_an_array_leaves_the_others_running() {
    cat >member.py <<'EOF'
import os, time, stencil

with stencil.Job() as job:
    job.graph(1)
    open(job.name, "w").close()
    while not os.path.exists("go" if job.name == "pair_1" else "pair_1"):
        time.sleep(0.1)
    print("the total is", int(job.launch(lambda: 7, reduce="sum")))
EOF
    SBATCH_ARRAY_INX=1-2 submit pair 1 run member.py
    eventually grep -q "the total is 7" "slurm-${id}_2.out"
    eventually test ! -e "stencil-$id"
    touch go
    expect_end 0
    grep -q "the total is 7" "slurm-${id}_1.out"
}

test_an_allocation_that_was_queued_behind_the_last_does_not_repeat_it() {
    write_mortal
    local first seed
    # The second repeats the first, and the third is another run.
    for seed in 1 1 2; do
        id=$(SEED=$seed sbatch --parsable --hold --dependency=singleton --job-name=chain "$script" "$STENCIL" run mortal.py -- never)
        [[ -z ${first:-} ]] || scontrol release "$id"
        first=${first:-$id}
    done
    scontrol release "$first"
    expect_end 0
    [[ $(wc -l <opened) == 2 ]]
    submit chain 1 run mortal.py -- never
    expect_end 0
    [[ $(wc -l <opened) == 3 ]]
}

test_nor_does_one_that_was_queued_from_another_login() {
    write_mortal
    local first
    first=$(SSH_TTY=/dev/pts/1 sbatch --parsable --hold --job-name=chain "$script" "$STENCIL" run mortal.py -- never)
    id=$(SSH_TTY=/dev/pts/2 TERM=screen XDG_SESSION_ID=7 OLDPWD=/ \
        sbatch --parsable --dependency=singleton --job-name=chain "$script" "$STENCIL" run mortal.py -- never)
    scontrol release "$first"
    expect_end 0
    [[ $(wc -l <opened) == 1 ]]
}

test_a_scripts_second_job_is_exported() {
    write_model
    sed -i 's/^ARGUMENTS/with stencil.Job() as first: first.graph(1)\n&/' model.py
    submit sea 3 run model.py -- stuck
    eventually test -e stuck
    scancel --batch --signal=USR1 "$id"
    expect_end 75
    submit sea 1 run model.py
    expect_end 1
    has_logged STENCIL_RERUN=0
    STENCIL_RERUN=0 submit sea 1 run model.py
    expect_end 0
    expect_log "sea-2 waits at iteration 30" "the total is 320.0"
}

test_any_name_is_exported_and_goes_to_the_job_that_its_number_picks() {
    write_model
    sed -i 's/^ARGUMENTS/with stencil.Job() as first: first.graph(1)\n&/' model.py
    submit 'north "sea" *' 1 run model.py --job-number 2 -- stuck
    eventually test -e stuck
    scancel --batch --signal=USR1 "$id"
    expect_end 75
    submit 'north "sea" *' 1 run model.py --job-number 2
    expect_end 0
    expect_log "waits at iteration 30" "the total is 320.0"
}

test_an_export_that_was_never_completed_is_passed_over() {
    write_model
    local export=sea.restart/export-1-0000000000000001-1-0
    mkdir -p $export/stencil
    touch $export/{zarr.json,stencil/draft.json}
    submit sea 1 run model.py
    expect_end 0
    # One that was whole, and has lost its description, is not.
    rm $export/stencil/draft.json
    submit sea 1 run model.py
    expect_end 2
}

test_the_time_limit_leaves_files_as_they_were_at_the_export() {
    cat >tally.py <<'EOF'
import os, sys, time, numpy as np, stencil

def count(name, step):
    np.save(f"{name}{step + 1}", np.load(f"{name}{step}.npy") + 1)

def advance(u, step, kind=sys.argv[1]):
    time.sleep(0.02)
    count(f"{kind}_task", step)

state = stencil.State() if sys.argv[1] == "state" else None
with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(400, state):
        job.launch(advance, stencil.write(u), step)
        if state:
            count("driver", step)
        print("step", step, flush=True)
print("the tallies are", np.load(f"{sys.argv[1]}_task400.npy"), np.load("driver400.npy") if state else 0)
EOF
    local kind
    for kind in state:400 plain:0; do
        "$STENCIL_PYTHON" -c 'import numpy as np; [np.save(it, 0) for it in ("state_task0", "plain_task0", "driver0")]'
        submit "${kind%:*}" 3 run tally.py -- "${kind%:*}"
        eventually has_logged "step 5"
        scancel --batch --signal=USR1 "$id"
        expect_end 75
        submit "${kind%:*}" 1 run tally.py -- "${kind%:*}"
        expect_end 0
        has_logged "the tallies are 400 ${kind#*:}"
    done
}

test_a_job_that_finishes_during_its_export_leaves_the_next_one_the_time() {
    cat >pair.py <<'EOF'
import os, time, stencil

with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(3, stencil.State()):
        job.launch(lambda u: u.fill(1), stencil.write(u))
        float(u.sum())
        print("step", step, flush=True)
    while not os.path.exists(".stencil-go"):
        time.sleep(0.1)
    second = stencil.Job()
with second:
    while not os.path.exists(".stencil-end"):
        time.sleep(0.1)
print("both are done")
EOF
    submit sea 1 run pair.py
    eventually has_logged "step 2"
    scancel --batch --signal=USR1 "$id"
    eventually test -e sea.restart/.batch/commands
    touch .stencil-go
    eventually has_logged "has the time that is left"
    touch .stencil-end
    expect_code 0
    has_logged "both are done"
}

test_a_queued_allocation_does_not_repeat_a_job_whose_script_failed_after_it() {
    printf '%s\n' 'import stencil' 'with stencil.Job() as job: job.graph(1)' \
        'print(file=open("results", "a"), flush=True)' 'raise SystemExit(1)' >plot.py
    local first
    first=$(sbatch --parsable --hold --job-name=chain "$script" "$STENCIL" run plot.py)
    id=$(sbatch --parsable --dependency=singleton --job-name=chain "$script" "$STENCIL" run plot.py)
    scontrol release "$first"
    eventually queue_is_empty
    [[ $(wc -l <results) == 1 ]]
}

test_nor_one_whose_batch_job_was_cancelled_after_it() {
    printf '%s\n' 'import stencil, time' 'with stencil.Job() as job: job.graph(1)' \
        'print(file=open("results", "a"), flush=True)' 'time.sleep(600)' >plot.py
    local first
    first=$(sbatch --parsable --hold --job-name=chain "$script" "$STENCIL" run plot.py)
    id=$(sbatch --parsable --dependency=singleton --job-name=chain "$script" "$STENCIL" run plot.py)
    scontrol release "$first"
    eventually test -e "chain.restart/.batch/ended-before-$id"
    scancel "$first"
    expect_code 1
    expect_log "its driver did not succeed"
    [[ $(wc -l <results) == 1 ]]
}

test_a_queued_allocation_carries_on_after_a_failed_script_if_the_user_asks() {
    printf '%s\n' 'import stencil' 'with stencil.Job() as job: job.graph(1)' \
        'print(file=open("results", "a"), flush=True)' 'raise SystemExit(open("results").read() == "\n")' >plot.py
    local first
    export STENCIL_RERUN=0
    first=$(sbatch --parsable --hold --job-name=chain "$script" "$STENCIL" run plot.py)
    id=$(sbatch --parsable --dependency=singleton --job-name=chain "$script" "$STENCIL" run plot.py)
    scontrol release "$first"
    expect_code 0
    [[ $(wc -l <results) == 2 ]]
}

test_a_chain_that_submits_itself_ends_once_its_job_has_finished() {
    cat >chain.py <<EOF
import os, subprocess, sys, stencil
with stencil.Job() as job:
    job.graph(1)
    if not os.path.exists("results"):
        after = "--dependency=afterany:" + os.environ["SLURM_JOB_ID"]
        subprocess.run(["sbatch", after, "--job-name=chain", "$script", "$STENCIL", "run", "chain.py"], check=True)
print(file=open("results", "a"), flush=True)
EOF
    submit chain 1 run chain.py
    expect_code 0
    grep -q "finished while this batch job was queued" slurm-*.out
    [[ $(wc -l <results) == 1 ]]
}

test_but_one_that_is_submitted_after_the_job_or_with_another_path_is_a_new_run() {
    cat >years.py <<EOF
import os, subprocess, sys, stencil
with stencil.Job() as job: job.graph(1)
print(file=open("results", "a"), flush=True)
if open("results").read() == "\n":
    after = "--dependency=afterok:" + os.environ["SLURM_JOB_ID"]
    subprocess.run(["sbatch", after, "--job-name=chain", "$script", "$STENCIL", "run", "years.py"], check=True)
EOF
    id=$(sbatch --parsable --hold --job-name=chain "$script" "$STENCIL" run years.py)
    PYTHONPATH=other sbatch --dependency=singleton --job-name=chain "$script" "$STENCIL" run years.py
    scontrol release "$id"
    expect_code 0
    [[ $(wc -l <results) == 3 ]]
}

test_an_allocation_that_a_driver_submitted_goes_on_from_the_export() {
    write_model
    submit sea 3 run model.py -- unstable
    expect_end 1
    id=$(STENCIL_JOB_NAMER=1:sea sbatch --parsable --job-name=sea "$script" "$STENCIL_PYTHON" model.py)
    expect_end 0
    has_logged "the total is 320.0"
    # Only a driver that has taken up the export compares itself with it.
    has_logged "the script differs from the exported one"
}

test_a_line_that_branches_from_another_run_goes_on_from_its_own_export() {
    write_model
    submit spinup 3 run model.py -- unstable
    expect_end 1
    submit sea 1 run model.py --resume-from spinup.restart -- stuck
    eventually test -e stuck
    scancel --batch --signal=USR1 "$id"
    expect_end 75
    # A line that asks for another export is refused, however often it is submitted.
    cp -a spinup.restart other.restart
    for _ in 1 2; do
        submit sea 1 run model.py --resume-from other.restart -- stuck
        expect_end 3
    done
    submit sea 1 run model.py --resume-from spinup.restart -- stuck
    expect_end 0
    expect_log "from the newest export" "the total is 320.0"
}

test_periodic_exports_that_begin_to_fail_are_reported() {
    STENCIL_EXPORT_EVERY=1 submit sea 1 bench ring --grid 2x2 --steps 100000 --task-us 5000 --kernel wait --checkpoint-every 1
    eventually has_event sea exported
    eventually sh -c 'rm -rf sea.restart && : >sea.restart'
    eventually has_logged "an export of sea has failed"
    scancel "$id"
    eventually queue_is_empty
}

test_periodic_exports_that_cannot_be_made_are_reported() {
    write_model
    STENCIL_EXPORT_EVERY=2s submit sea 1 run model.py
    expect_end 1
    has_logged "number of seconds"
    STENCIL_EXPORT_EVERY=2 STENCIL_RESTART=$PWD/model.py/exports submit sea 1 run model.py -- stuck
    eventually has_logged "no periodic exports yet.*Not a directory"
}

# Runs the test with this number. Its output is shown only if it fails.
run_test() {
    local began=$SECONDS
    # Bash would ignore `set -e` throughout a test that ran as part of a condition.
    (start_slurm "$1"; "${tests[$1]}") >"$results/$1.log" 2>&1 &
    if wait $!; then
        touch "$results/$1.passed"
        echo "slurm: ${tests[$1]} passed in $((SECONDS - began)) s"
    else
        printf '%s\n' "$(<"$results/$1.log")" "slurm: ${tests[$1]} FAILED"
    fi
}

tests=("${chosen_tests[@]}")
if ((${#tests[@]} == 0)); then
    # Those that wait out a grace period or a requeue take longest, so they begin first.
    mapfile -t tests < <(compgen -A function test_ | grep -E "$SLOW"; compgen -A function test_ | grep -vE "$SLOW")
fi
results=$(mktemp -d)
trap 'rm -r "$results"' EXIT
for number in "${!tests[@]}"; do
    while (($(jobs -pr | wc -l) >= ${SLURM_TESTS_AT_ONCE:-10})); do sleep 0.2; done
    run_test "$number" &
done
wait
passed=$(find "$results" -name '*.passed' | wc -l)
echo "slurm: $passed passed, $((${#tests[@]} - passed)) failed"
((passed == ${#tests[@]}))
