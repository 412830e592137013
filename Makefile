STENCIL := target/release/stencil

# The versions that `import stencil` accepts.
PYTHONS := 3.11 3.12 3.13 3.14
OTHER_PYTHONS = $(filter-out $(shell python3 -c 'import sys; print("%d.%d" % sys.version_info[:2])'),$(PYTHONS))
# $(call share,N) is one process for every N cores, and at least two.
share = $(shell echo $$(($$(nproc) / $(1) > 2 ? $$(nproc) / $(1) : 2)))
# An expected failure passes whenever its bug hides, so only `test-known-issues` runs those.
MARKS := not xfail
pytest = -m pytest -q -m "$(MARKS)" --durations 5 --dist worksteal --numprocesses $(call share,$(1))
# $(call run_files,N,ARGUMENTS) runs files of python/tests, each in a new process.
run_files = python/tests/run_files.py --jobs $(call share,$(1)) $(2) -- -m "$(MARKS)"
# Where PYTHONDONTWRITEBYTECODE is set, each process would otherwise compile the package again.
BYTECODE := -m compileall -q python/stencil
# Work that reads no clock gives way to the tests that do.
IDLE := nice -n 19
# OpenBLAS starts a thread for each core. With this they sleep when idle. Otherwise they spin, and
# importing NumPy costs ten times the CPU on 32 cores (journal/quick-ci.md).
export OPENBLAS_THREAD_TIMEOUT := 4

.PHONY: system-tools faketime g++ gdb gfortran strace network-tools mpi ncdump chromium slurm toolchain room \
	venv debug-build python other-pythons wheel docs audit clean demo formats fuzz \
	check check-format check-cycles check-listings check-documents lint lint-python \
	test test-nightly test-quick test-wheel test-rust test-sim test-planted test-known-issues test-fixed-issues \
	test-root test-as-user test-slurm test-python test-python-faults test-other-pythons test-dashboard

# Starts a cluster sized to this machine, runs a short ocean job, and checks it against the reference.
demo: toolchain
	cargo build --release --locked -p stencil-cli
	$(STENCIL) bench ocean --grid 16x12 --steps $$((8 * $$(nproc))) --checkpoint-every 2 --check

# Checks, builds and runs the suites, in the order that testing/stages.mk gives. `.ci/run` adds those that
# need root. The debug build takes several gigabytes, so it is deleted after a pass, unless KEEP_BUILD is set.
test: room
	@$(MAKE) --no-print-directory stages-of-test
	$(if $(KEEP_BUILD),,cargo clean --profile dev && rm -rf target/lint target/listings target/maturin target/wheel python/stencil/*.so)

# What `.ci/run` leaves out. It needs root.
test-nightly: room
	@$(MAKE) --no-print-directory stages-of-nightly

include testing/stages.mk

# Tests that fill the disk hang, since a cluster waits for room to save.
ROOM_GB := 25
room:
	@for folder in . "$${TMPDIR:-/tmp}"; do \
		free=$$(df --output=avail -BG "$$folder" | tr -dc 0-9); \
		[ $$free -ge $(ROOM_GB) ] || { echo "The tests need $(ROOM_GB) GB of disk, and $$folder has $$free free"; exit 1; }; \
	done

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

# The checks that most often fail, and take least time.
check: check-format lint-python check-cycles check-listings lint check-documents

check-format: toolchain
	cargo fmt --all --check

check-cycles: venv
	.venv/bin/pytest -q --noconftest python/tests/test_import_cycles.py

# With a folder of its own, it does not wait for the debug build's lock.
check-listings: toolchain
	cargo test --quiet --target-dir target/listings --locked -p stencil-formats --test listings

check-documents: python
	.venv/bin/python $(call run_files,2,python/tests/test_documents.py)

lint: check-format
	$(IDLE) cargo clippy --quiet --target-dir target/lint --workspace --all-targets --all-features --locked -- -D warnings

lint-python: venv
	@code=0; for check in "ruff format --check" "ruff check" mypy; do \
		echo .venv/bin/$$check; .venv/bin/$$check || code=1; \
	done; exit $$code

# Run it after changing a type that is sent or stored. The versions follow from what it writes.
formats: toolchain
	STENCIL_WRITE_FORMATS=1 cargo test -q -p stencil-formats --test listings the_listings_are

test-rust: debug-build network-tools test-sim
	testing/rust-tests.sh

test-sim: debug-build
	$(IDLE) testing/rust-tests.sh --test=sim

test-python: python gdb mpi ncdump strace
	.venv/bin/python $(call run_files,1,--first test_documents)

test-python-faults: python debug-build
	STENCIL_PYTHON="$(CURDIR)/.venv/bin/python" STENCIL_FAULT_LOAD='--python-workers 2 --long-workers 3' \
		cargo test --workspace --locked --test faults -- machines::workers_are_killed

# Runs the tests of capture, state and loops under each other version, since they look inside
# Python's objects. `make test-python3.14` takes one. The package's compiled half serves them all.
test-other-pythons: python
	$(MAKE) --no-print-directory --jobs --keep-going --old-file=python $(OTHER_PYTHONS:%=test-python%)

VERSION_TESTS := branches builtins caches capture captured_objects contract effects f2py generated_blocks generated_captures guards \
	installed jit open_files ordinary_files package_cases repeat rerun_data reruns restart settings sharing shipping syntax versions withheld
test-python3.%: python target/python3.%/ready
	target/python3.$*/venv/bin/python $(BYTECODE)
	target/python3.$*/venv/bin/python $(call run_files,3,$(VERSION_TESTS:%=python/tests/test_%.py))

other-pythons:
	$(MAKE) --no-print-directory --jobs $(OTHER_PYTHONS:%=target/python%/ready)

.PRECIOUS: target/python3.%/ready
target/python3.%/ready: pyproject.toml
	python=$$(testing/find-python.sh 3.$* $(@D)/interpreter) && "$$python" -m venv $(@D)/venv
	$(@D)/venv/bin/pip install -q "pip>=25.1"
	$(@D)/venv/bin/pip install -q --group test
	echo "$(CURDIR)/python" > $(@D)/venv/lib/python3.$*/site-packages/stencil.pth
	touch $@

test-dashboard: debug-build chromium venv
	.venv/bin/pytest -q crates/dashboard/tests

# Builds dist/*.whl, which needs no Rust and runs on any Linux with glibc 2.28 or later.
# Zig links it against that old C library. Its own unwinder cannot pass through a kernel's C++
# frames, as `stencil_fail` must, so the wheel uses the system's instead (journal/wheel-and-site.md).
wheel: toolchain target/wheel/tools/ready
	rm -f dist/*.whl
	. target/wheel/tools/bin/activate && \
		CARGO_TARGET_DIR=target/wheel CARGO_PROFILE_RELEASE_DEBUG=false \
		$(IDLE) maturin build --quiet --release --locked --zig --compatibility manylinux_2_28 --out dist -- \
		-C link-arg="$$(cc -print-file-name=libgcc_s.so.1)"

target/wheel/tools/ready: pyproject.toml
	python3 -m venv $(@D)
	$(@D)/bin/pip install -q "pip>=25.1"
	$(@D)/bin/pip install -q --group wheel
	touch $@

test-wheel: wheel venv g++
	.venv/bin/pytest -q python/wheel_tests

# Builds the site in target/site. That runs the tutorial, so it needs the package.
docs: python
	.venv/bin/mkdocs build --strict

# Makes target/debug/stencil as `test-rust` does. Any other selection of crates would compile it again.
debug-build: toolchain
	cargo test --workspace --locked --no-run --quiet

# Installs the package in .venv, so that edits to its Python half need no rebuild.
python: toolchain gfortran venv
	. .venv/bin/activate && maturin develop --quiet --locked && python $(BYTECODE)

venv: .venv/ready

.venv/ready: pyproject.toml
	python3 -m venv .venv
	.venv/bin/pip install -q "pip>=25.1"
	.venv/bin/pip install -q --group dev
	touch $@

system-tools: toolchain network-tools gfortran g++ gdb faketime strace mpi ncdump chromium $(MORE_TOOLS)

# The fault tests cut networks with these. Without them, those tests are skipped with a warning.
network-tools:
	@PATH="$$PATH:/usr/sbin:/sbin"; { command -v nft && command -v ip; } >/dev/null || \
		{ apt-get update -q && apt-get install -qy nftables iproute2; } || \
		echo "WARNING: install nftables and iproute2, or network cuts go untested"

gfortran g++ gdb faketime strace:
	@command -v $@ >/dev/null || { apt-get update -q && apt-get install -qy $@; } || \
		{ echo "Install $@ first"; exit 1; }

# The ocean example is compared with its MPI version.
mpi:
	@command -v mpif90 >/dev/null || { apt-get update -q && apt-get install -qy libopenmpi-dev openmpi-bin; } || \
		{ echo "Install Open MPI first"; exit 1; }

ncdump:
	@command -v ncdump >/dev/null || { apt-get update -q && apt-get install -qy netcdf-bin; } || \
		{ echo "Install NetCDF's programs first"; exit 1; }

chromium:
	@command -v chromium >/dev/null || command -v chromium-browser >/dev/null || \
		{ apt-get update -q && apt-get install -qy chromium; } || { echo "Install Chromium first"; exit 1; }

slurm:
	@PATH="$$PATH:/usr/sbin"; { command -v slurmctld && command -v slurmd && command -v munged && command -v sbatch; } >/dev/null || \
		{ apt-get update -q && apt-get install -qy slurmctld slurmd slurm-client munge; } || { echo "Install Slurm first"; exit 1; }

# Needs a nightly toolchain and cargo-fuzz. `test` runs the same targets on fewer inputs.
fuzz: toolchain
	testing/fuzz/run.sh 600

# Plants bugs in a copy of the tree, and shows that the simulator finds each.
test-planted: debug-build
	$(IDLE) testing/sim/planted-bugs.sh

# Shows each open bug, and expects it to fail. It needs root.
test-known-issues: MARKS := xfail
test-known-issues: python debug-build network-tools faketime gdb mpi ncdump strace
	code=0; for suite in python/tests python/root_tests testing/known_issues; do \
		.venv/bin/python $(call pytest,3) -rfEs $$suite || code=1; \
	done; exit $$code

# The scripts of that folder whose bugs are fixed. It needs root.
test-fixed-issues: python network-tools faketime
	.venv/bin/python $(call pytest,3) testing/known_issues

# Acts as a second account, so it needs root, and a temporary folder that every account can write.
test-root: python
	TMPDIR=/tmp .venv/bin/python $(call pytest,8) python/root_tests

# Root may do anything to a file, so the tests of MPI, files and output run again without that right.
USER_TESTS := $(addprefix mpi_,jobs processes resumes) modes_of_files netcdf_output output rollback_of_files task_files
test-as-user: python gdb mpi ncdump strace
	home=$$(mktemp -d) && trap 'rm -rf "$$home"' EXIT && chown 65534 "$$home" && \
	HOME=$$home TMPDIR=$$home XDG_CACHE_HOME=$$home/.cache testing/as-account.sh 65534 $(CURDIR)/.venv/bin/python \
		$(call run_files,6,$(USER_TESTS:%=python/tests/test_%.py))

# Needs root, and installs Debian's Slurm. So it is not part of `test`.
test-slurm: python slurm
	deploy/slurm/test.sh .venv

toolchain:
	@command -v cargo >/dev/null || { echo "Install Rust 1.95 or later first: https://rustup.rs"; exit 1; }
	@command -v cc >/dev/null || { echo "Install a C compiler first, such as Debian's gcc"; exit 1; }
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
