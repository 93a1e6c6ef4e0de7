PYTHON ?= python3
UV := .tools/uv/bin/uv
SYNC := $(UV) sync --quiet --frozen --inexact --python $(PYTHON)
# uv compiles the dependencies, but not the sources of an editable package.
COMPILE := .venv/bin/python -m compileall -q src
# Most tests start a cluster of processes, so each test worker needs about three cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c 'import os; print(max(1, len(os.sched_getaffinity(0)) // 3))')

.PHONY: install demo install-development install-programs test test-extended lint

install: $(UV)
	$(SYNC) --no-dev
	$(COMPILE)

demo: install
	.venv/bin/tenantshift demo

install-development: $(UV)
	$(SYNC)
	$(COMPILE)

install-programs:
	scripts/install-packages.sh etcd-server chromium nftables prometheus rsync
	scripts/install-postgres.sh

test: install-development install-programs
	.venv/bin/pytest --numprocesses $(TEST_WORKERS) --dist worksteal $(PYTEST_FLAGS)

test-extended: install-development install-programs
	.venv/bin/pytest --numprocesses $(TEST_WORKERS) --dist worksteal -m extended $(PYTEST_FLAGS)

lint: install-development
	.venv/bin/ruff check
	.venv/bin/ruff format --check
	.venv/bin/mypy
	.venv/bin/lint-imports

$(UV):
	$(PYTHON) -m venv .tools/uv
	.tools/uv/bin/pip install --quiet --disable-pip-version-check uv
