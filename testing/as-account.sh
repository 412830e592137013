#!/usr/bin/env bash
# Runs a Python of this checkout as an ordinary account, which need not exist. It needs root.
#
#     testing/as-account.sh ID PYTHON [ARGUMENTS...]
#
# The interpreter or the checkout may lie in root's home. So the command gets mounts of its own, in
# which each closed folder above those is an open one that holds nothing else.
set -euo pipefail
[[ $1 == --inside ]] || exec unshare --mount "$0" --inside "$@"
id=$2 python=$3
shift 2
venv=$(dirname "$(dirname "$python")")
needed=("$(realpath "$(dirname "$0")/..")" "$(realpath "$venv")" "$(dirname "$(dirname "$(realpath "$python")")")")

handles=()
for folder in "${needed[@]}"; do
    exec {handle}<"$folder"
    handles+=("$handle")
done
for index in "${!needed[@]}"; do
    folder=${needed[index]} handle=${handles[index]} closed=
    above=${folder%/*}
    while [[ -n $above ]]; do
        [[ ! -d $above || $(stat -c %A "$above") == *[xt] ]] || closed=$above
        above=${above%/*}
    done
    [[ -z $closed ]] || mount -t tmpfs -o mode=755 none "$closed"
    if [[ ! -d $folder ]]; then
        (umask 022 && mkdir -p "$folder")
        mount --no-canonicalize --rbind "/proc/$$/fd/$handle" "$folder"
    fi
    exec {handle}<&-
done
exec setpriv --reuid "$id" --regid "$id" --clear-groups "$@"
