STENCIL := target/release/stencil

.PHONY: demo test lint test-rust test-slurm toolchain

# Starts a cluster sized to this machine, runs a short ocean job, and checks it against the reference.
demo: toolchain
	cargo build --release --locked -p stencil-cli
	$(STENCIL) bench ocean --grid 16x12 --steps 30 --task-us 1000 --checkpoint-every 1 --check

test: lint test-rust

lint: toolchain
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

test-rust: toolchain
	cargo test --workspace --locked

# Needs root, and installs Debian's Slurm. So it is not part of `test`.
test-slurm: toolchain
	cargo build --locked -p stencil-cli
	deploy/slurm/test.sh target/debug/stencil

toolchain:
	@command -v cargo >/dev/null || { echo "Install Rust 1.95 or later first: https://rustup.rs"; exit 1; }
	@command -v cc >/dev/null || { echo "Install a C compiler first, such as Debian's gcc"; exit 1; }
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
