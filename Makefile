# Each target installs what it is missing. After that, `cmake --preset` and `ninja` work directly.

PYTHON ?= python3
PRESET ?= release
JOBS ?= $(shell nproc)

VENV := $(CURDIR)/.venv
BUILD := $(if $(filter release,$(PRESET)),build,build/$(PRESET))
PROGRAMS := $(patsubst %/CMakeLists.txt,%/all,$(wildcard $(addsuffix /CMakeLists.txt,src/base src/owner src/master src/cli bench)))

.PHONY: build demo test packages clean

build: $(BUILD)/build.ninja
	ninja -C $(BUILD) -j $(JOBS) $(PROGRAMS)

demo: build
	$(BUILD)/bin/poolkv-bench replay --workload chat

test: build
	@scripts/install-packages scripts/packages-test.txt
	ninja -C $(BUILD) -j $(JOBS)
	ctest --test-dir $(BUILD) --output-on-failure

clean:
	rm -rf build $(VENV)

packages:
	@scripts/install-packages scripts/packages.txt

$(VENV)/pyvenv.cfg: | packages
	$(PYTHON) -m venv $(VENV)

$(BUILD)/build.ninja: | $(VENV)/pyvenv.cfg
	go=$$(scripts/find-go $(VENV)) && cmake --preset $(PRESET) -DPOOLKV_GO="$$go"
