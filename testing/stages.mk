# The order of the stages of `make test`, each of which is a target of the Makefile. `.ci/run` adds
# those that need root, through the MORE_ variables. journal/quick-ci.md has the reasons.

# 1. The quick checks and the builds. None reads a clock.
FIRST := check-format check-listings venv debug-build check-cycles lint-python python lint wheel
timed-check-cycles timed-lint-python timed-python: timed-venv
# 2. Suites that bear a busy machine, beside those that mostly wait but need prompt answers.
BUSY := test-python test-sim test-planted $(MORE_BUSY_SUITES)
WAITING := $(MORE_WAITING_SUITES) test-dashboard test-python-faults test-wheel
# 3. The Rust tests that run clusters against the clock, with the machine to themselves.
LAST := test-rust

# The waiting suites get CPUs of their own. With too few for that, they follow the busy ones.
CPUS = $(shell python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
HAS_LANES = $(word 24,$(CPUS))
comma := ,
confine = $(if $(HAS_LANES),taskset --cpu-list $(subst $() ,$(comma),$(1)))
FAILURES := target/failed-stages
# $(call stages,JOBS,TARGETS). Empty MAKEFLAGS keep Cargo from sharing make's jobs.
stages = env MAKEFLAGS= $(MAKE) --no-print-directory --keep-going --jobs $(1) $(2)
timed = $(addprefix timed-,$(1))

define begin
	@mkdir -p target && : >$(FAILURES)
	@$(call stages,1,timed-system-tools)
endef
# Prints the stages that have failed, and exits with the shell's $code.
conclude = [ ! -s $(FAILURES) ] || echo "== Failed stages. To repeat them: make" $$(cat $(FAILURES)); \
	echo "== All stages took $$(($$(date +%s) - began)) s"; exit $$code

.PHONY: stages-of-test stages-of-nightly busy-lane waiting-lane

stages-of-test:
	$(begin)
	@began=$$(date +%s) code=0; \
	$(call stages,$(call share,3),$(call timed,$(FIRST))) || code=1; \
	if ! grep -qxE 'debug-build|venv|python' $(FAILURES); then \
		$(call stages,$(if $(HAS_LANES),2,1),busy-lane waiting-lane) || code=1; \
		$(call stages,1,$(call timed,$(LAST))) || code=1; \
	fi; $(conclude)

stages-of-nightly:
	$(begin)
	@began=$$(date +%s) code=0; \
	$(call stages,$(call share,3),$(call timed,venv debug-build python other-pythons)) && \
		$(call stages,1,$(call timed,test-other-pythons test-known-issues)) || code=1; \
	$(conclude)

busy-lane:
	@$(call confine,$(wordlist 7,$(words $(CPUS)),$(CPUS))) $(call stages,$(call share,4),$(call timed,$(BUSY)))

waiting-lane:
	@$(call confine,$(wordlist 1,6,$(CPUS))) $(call stages,1,$(call timed,$(WAITING)))

# Makes one target, but not the stages that it follows or runs beside, and says at once how it went.
timed-%:
	@began=$$(date +%s); \
	if MAKEFLAGS= $(MAKE) --no-print-directory $(addprefix --old-file=,$(filter-out $*,$(FIRST) test-sim)) $*; then verdict=passed; \
	else verdict=FAILED; echo $* >>$(FAILURES); fi; \
	echo "== $* $$verdict in $$(($$(date +%s) - began)) s"; [ $$verdict = passed ]
