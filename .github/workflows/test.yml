name: Test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: true

env:
  CARGO_INCREMENTAL: 0

jobs:
  make:
    name: make ${{ matrix.target }}
    runs-on: ubuntu-24.04
    # The tests install Debian packages and make network namespaces, so they run as root.
    container:
      image: rust:1.95-bookworm
      options: --privileged --init
    timeout-minutes: 90
    strategy:
      fail-fast: false
      matrix:
        target: [check, test-rust, test-python, test-python-faults, test-fixed-issues, test-root, test-dashboard, test-planted, test-wheel, test-slurm, demo]
    steps:
      - uses: actions/checkout@v4
      - run: apt-get update -q && apt-get install -qy python3-dev python3-venv
      - run: make ${{ matrix.target }}
