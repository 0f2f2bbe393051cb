PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
export PATH := $(BIN):$(CURDIR)/.tools/bin:$(PATH)

# Many tests start a cluster of about ten processes, so each test process gets several cores.
CORE_COUNT := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
TEST_JOB_COUNT ?= $(shell count=$$(($(CORE_COUNT) / 4)); echo $$((count < 2 ? 2 : count > 8 ? 8 : count)))

.NOTPARALLEL:
.PHONY: demo test lint format install constraints clean

demo: install
	$(BIN)/gridtwin demo $(DEMO_OPTIONS)

test: lint
	bash scripts/install_test_tools.sh
	$(BIN)/gridtwin cluster compile
	$(BIN)/pytest --numprocesses $(TEST_JOB_COUNT) --dist loadfile -ra --durations 10 $(PYTEST_OPTIONS)

lint: .venv/test.stamp
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/test.stamp
	$(BIN)/ruff check --fix
	$(BIN)/ruff format

install: .venv/install.stamp

# Pins the versions that are installed in .venv.
constraints: .venv/test.stamp
	$(BIN)/pip freeze --exclude gridtwin > constraints.txt

clean:
	rm -rf .venv .tools build dist

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "gridtwin needs Python 3.11 or later; set PYTHON")'
	$(PYTHON) -m venv .venv

.venv/install.stamp: pyproject.toml constraints.txt | $(BIN)/pip
	@echo "Installing gridtwin and its dependencies into .venv"
	$(BIN)/pip install --quiet --constraint constraints.txt --editable .
	@touch $@

.venv/test.stamp: pyproject.toml constraints.txt | $(BIN)/pip
	@echo "Installing gridtwin and its test dependencies into .venv"
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[test]'
	@touch $@ .venv/install.stamp
