PYTHON ?= python3
UV := .tools/uv/bin/uv
SYNC := $(UV) sync --quiet --frozen --inexact --python $(PYTHON)
# uv compiles the dependencies, but not the sources of an editable package.
COMPILE := .venv/bin/python -m compileall -q src
# tests/scheduling/plugin.py chooses the number of workers, and orders and admits the tests.
TEST_WORKERS ?= auto
PYTEST := .venv/bin/pytest --numprocesses $(TEST_WORKERS) --dist loadgroup --no-loadscope-reorder

.PHONY: install demo install-development install-programs test test-extended record-test-costs lint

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
	$(PYTEST) $(PYTEST_FLAGS)

test-extended: install-development install-programs
	$(PYTEST) -m extended $(PYTEST_FLAGS)

record-test-costs: install-development install-programs
	$(PYTEST) -p tests.scheduling.recording $(PYTEST_FLAGS)

lint: install-development
	.venv/bin/ruff check
	.venv/bin/ruff format --check
	.venv/bin/mypy
	.venv/bin/lint-imports

$(UV):
	$(PYTHON) -m venv .tools/uv
	.tools/uv/bin/pip install --quiet --disable-pip-version-check uv
