#!/usr/bin/env bash
# Prints the path of a Python of the given version, which it installs in FOLDER if there is none.
# Usage: find-python.sh VERSION FOLDER
set -euo pipefail

installed=$2/bin/python$1
# A shim of pyenv may exist, and yet fail.
for python in "python$1" "${PYENV_ROOT:-$HOME/.pyenv}/versions/$1".*/bin/"python$1" "$installed"; do
    if "$python" -c 'import ensurepip' 2>/dev/null; then
        echo "$python"
        exit
    fi
done
command -v micromamba >/dev/null || { echo "Install Python $1, or micromamba, first" >&2; exit 1; }
micromamba create --yes --quiet --prefix "$(realpath -m "$2")" --channel conda-forge "python=$1" >&2
echo "$installed"
