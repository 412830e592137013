name: Nightly

on:
  schedule:
    - cron: "41 2 * * *"
  pull_request:
    paths: ["python/stencil/**", "crates/python/**", pyproject.toml]
  workflow_dispatch:

permissions:
  contents: read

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
        # A race may hide a known issue, so those never hold up a change.
        target: ${{ fromJSON(github.event_name == 'pull_request' && '["test-other-pythons"]' || '["test-other-pythons", "test-known-issues"]') }}
    steps:
      - uses: actions/checkout@v4
      - run: apt-get update -q && apt-get install -qy python3-dev python3-venv
      - run: make ${{ matrix.target }}
