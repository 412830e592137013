STENCIL := target/release/stencil
PYTHON_SOURCES := python testing/known_issues/test_known_issues.py testing/faults/src crates/dashboard/tests examples bench docs/site

.PHONY: faketime g++ gdb docs wheel test-wheel audit clean demo formats test test-quick debug-build lint test-rust test-planted test-known-issues test-root test-slurm toolchain test-python test-python-under test-newer-python test-dashboard chromium fuzz python gfortran network-tools mpi

# Starts a cluster sized to this machine, runs a short ocean job, and checks it against the reference.
demo: toolchain
	cargo build --release --locked -p stencil-cli
	$(STENCIL) bench ocean --grid 16x12 --steps $$((8 * $$(nproc))) --checkpoint-every 2 --check

# The debug build takes several gigabytes, so it is deleted after a pass, unless KEEP_BUILD is set.
# The last two targets mostly compile, and use no clock, so they run side by side.
# Their recipes empty MAKEFLAGS, or Cargo would keep to make's two jobs.
test: lint test-rust test-python test-dashboard
	$(MAKE) --jobs 2 --output-sync=target --keep-going test-planted test-wheel
	$(if $(KEEP_BUILD),,cargo clean --profile dev && rm -rf target/maturin target/wheel python/stencil/*.so)

# Unit tests, the simulator's scenarios, and jobs on small real clusters. It needs only Rust.
test-quick: toolchain
	cargo test --workspace --locked --lib --test sim --test jobs --test listings -- \
		--skip seeds:: --skip tests::model:: --skip tests::chaos::

# Checks the dependencies' advisories, licences and sources against deny.toml. It needs the network.
audit: toolchain
	@cargo deny --version >/dev/null 2>&1 || cargo install --locked cargo-deny
	cargo deny --locked check

clean:
	rm -rf target dist .venv .mypy_cache .pytest_cache .ruff_cache python/stencil/*.so

lint: toolchain
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --all-features --locked -- -D warnings

# Run it after changing a type that is sent or stored. The versions follow from what it writes.
formats: toolchain
	STENCIL_WRITE_FORMATS=1 cargo test -q -p stencil-formats --test listings

test-rust: toolchain network-tools
	cargo test --workspace --locked --no-fail-fast

test-python: python gdb mpi
	.venv/bin/ruff format --check $(PYTHON_SOURCES)
	.venv/bin/ruff check $(PYTHON_SOURCES)
	.venv/bin/mypy
	.venv/bin/pytest -q --maxfail 3 --numprocesses auto --maxprocesses 6 --dist worksteal
	STENCIL_PYTHON="$(CURDIR)/.venv/bin/python" STENCIL_FAULT_LOAD='--python-workers 2 --long-workers 3' \
		cargo test --workspace --locked --test faults -- machines::workers_are_killed

# Runs the package's tests under another interpreter, as in `make test-python-under PYTHON=python3.13`.
test-python-under: OTHER = target/venv-$(shell $(PYTHON) -c 'import sys; print(sys.implementation.cache_tag)')
test-python-under: toolchain gfortran gdb mpi
	@test -n "$(PYTHON)" || { echo "Name the interpreter: make $@ PYTHON=python3.13"; exit 1; }
	$(PYTHON) -m venv $(OTHER)
	$(OTHER)/bin/pip install -q "pip>=25.1"
	$(OTHER)/bin/pip install -q --group dev
	. $(OTHER)/bin/activate && maturin develop --locked
	$(OTHER)/bin/pytest -q --numprocesses auto --maxprocesses 6 --dist worksteal

# Runs the tests of capture, state and loops under Python 3.13, since they depend on its bytecode.
# The package's compiled half serves every version. A shim of pyenv may exist, and yet fail.
NEWER := target/venv-newer
NEWER_PACKAGES := "cloudpickle>=3,<4" "numpy>=2" "pytest>=9" pytest-timeout pytest-xdist \
	jax meson netCDF4 ninja numba pandas scipy tqdm xarray "zarr>=3"
NEWER_TESTS := branches caches capture captured_objects contract effects f2py guards installed jit open_files preferences repeat reruns restart shipping
test-newer-python: python
	@set -e; \
	for newer in python3.13 "$${PYENV_ROOT:-$$HOME/.pyenv}"/versions/3.13*/bin/python3.13 ""; do \
		if "$$newer" -c "import ensurepip" 2>/dev/null; then break; fi; \
	done; \
	if [ -z "$$newer" ]; then echo "WARNING: install Python 3.13, or it goes untested"; exit 0; fi; \
	"$$newer" -m venv $(NEWER); \
	$(NEWER)/bin/pip install -q --disable-pip-version-check $(NEWER_PACKAGES); \
	echo "$(CURDIR)/python" > $(NEWER)/lib/python3.13/site-packages/stencil.pth; \
	$(NEWER)/bin/pytest -q --maxfail 3 --numprocesses auto --maxprocesses 6 --dist worksteal \
		$(NEWER_TESTS:%=python/tests/test_%.py)

test-dashboard: debug-build chromium .venv/ready
	.venv/bin/pytest -q crates/dashboard/tests

# Builds dist/*.whl, which needs no Rust and runs on any Linux with glibc 2.28 or later.
# Zig links it against that old C library. Its own unwinder cannot pass through a kernel's C++
# frames, as `stencil_fail` must, so the wheel uses the system's instead (journal/wheel-and-site.md).
wheel: toolchain target/wheel/tools/ready
	rm -f dist/*.whl
	. target/wheel/tools/bin/activate && \
		MAKEFLAGS= CARGO_TARGET_DIR=target/wheel CARGO_PROFILE_RELEASE_DEBUG=false \
		maturin build --release --locked --zig --compatibility manylinux_2_28 --out dist -- \
		-C link-arg="$$(cc -print-file-name=libgcc_s.so.1)"

target/wheel/tools/ready: pyproject.toml
	python3 -m venv $(@D)
	$(@D)/bin/pip install -q "pip>=25.1"
	$(@D)/bin/pip install -q --group wheel
	touch $@

test-wheel: wheel .venv/ready g++
	.venv/bin/pytest -q python/wheel_tests

# Builds the site in target/site. That runs the tutorial, so it needs the package.
docs: python
	.venv/bin/mkdocs build --strict

# Makes target/debug/stencil as `test-rust` does. Any other selection of crates would compile it again.
debug-build: toolchain
	cargo test --workspace --locked --no-run --quiet

# Installs the package in .venv, so that edits to its Python half need no rebuild.
python: toolchain gfortran .venv/ready
	. .venv/bin/activate && maturin develop --locked

.venv/ready: pyproject.toml
	python3 -m venv .venv
	.venv/bin/pip install -q "pip>=25.1"
	.venv/bin/pip install -q --group dev
	touch $@

# The fault tests cut networks with these. Without them, those tests are skipped with a warning.
network-tools:
	@PATH="$$PATH:/usr/sbin:/sbin"; { command -v nft && command -v ip; } >/dev/null || \
		{ apt-get update -q && apt-get install -qy nftables iproute2; } || \
		echo "WARNING: install nftables and iproute2, or network cuts go untested"

gfortran g++ gdb faketime:
	@command -v $@ >/dev/null || { apt-get update -q && apt-get install -qy $@; } || \
		{ echo "Install $@ first"; exit 1; }

# The ocean example is compared with its MPI version.
mpi:
	@command -v mpif90 >/dev/null || { apt-get update -q && apt-get install -qy libopenmpi-dev openmpi-bin; } || \
		{ echo "Install Open MPI first"; exit 1; }

chromium:
	@command -v chromium >/dev/null || command -v chromium-browser >/dev/null || \
		{ apt-get update -q && apt-get install -qy chromium; } || { echo "Install Chromium first"; exit 1; }

# Needs a nightly toolchain and cargo-fuzz. `test` runs the same targets on fewer inputs.
fuzz: toolchain
	testing/fuzz/run.sh 600

# Plants bugs in a copy of the tree, and shows that the simulator finds each.
test-planted: toolchain
	MAKEFLAGS= testing/sim/planted-bugs.sh

# Shows each open bug, and expects it to fail. It needs root.
test-known-issues: python debug-build network-tools faketime
	.venv/bin/pytest -q -rsX --numprocesses auto --maxprocesses 20 --dist worksteal testing/known_issues

# Acts as a second account, so it needs root.
test-root: python
	.venv/bin/pytest -q --numprocesses auto --maxprocesses 4 python/root_tests

# Needs root, and installs Debian's Slurm. So it is not part of `test`.
test-slurm: python
	deploy/slurm/test.sh .venv

toolchain:
	@command -v cargo >/dev/null || { echo "Install Rust 1.95 or later first: https://rustup.rs"; exit 1; }
	@command -v cc >/dev/null || { echo "Install a C compiler first, such as Debian's gcc"; exit 1; }
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
